# Packets, not signatures

The VMs' speeds vary by up to two times, between machines and between starts, and their traffic goes through tunnels that use the
VM's own cores. So a packet costs far more here than on a real network, and only runs on the same VMs are compared.

## The problem
An early run on 28 VMs of 4 cores (42a944e: 10 million bids, a window of 120 s) saved only 79%, though the computation took 1.5 s. On 7
(6fd90f3: 2.5 million, 60 s) all had been saved. A sheet is for one shard, so a carrier's bids of one moment fall apart as shards are
added: 19 bids a sheet with one shard, 6.5 with four, 4.0 with sixteen. It stops near 3, with one sheet for each carrier in each auction.

We took the limit to be the signatures. But in the rush on 28 VMs of 2 cores, a machine used 1.41 cores and our processes only 0.55 of
that. The rest was the network. Even before the rush a machine sent 12,000 segments a second.

## What was tried

| | segments a second in the rush | cores | receipts, p99 |
| --- | --- | --- | --- |
| as it was (51b1d8c) | 46,800 | 1.41 | 113 ms |
| frames share packets (16722e4) | 31,900 | 1.30 | 67 ms |

One run each, on the same 28 VMs; the counts include the tunnels' own. A gateway now holds a bidder's receipts until those of the
same moment have come, and writes to each sibling less often the more siblings it has. Nothing that is signed or promised changes.

That was not enough for 112 machines, where 92.3% of the bids were saved. The next guess was the idle links: 4,000 for each gateway, each
probed by the kernel every 5 s and by the bidder every 8, and each watch repeated every 16 s. These now come about once a minute, unless
a gateway owes an answer, and siblings' writes are twice as far apart (3ff002a). Then 96.9% were saved, and the wait was no shorter. At 28
machines it made no difference that one run could show. **So the limit has been eased, and not mended.** The price is that a paused
gateway that owes nothing is noticed after a minute, not 16 s.

Not built: one signature over all of a moment's sheets. Each shard's worker would still check it, unless it took its gateway's word, and
it saves no packet. Nor runs of auctions for shards in place of `k % shards`: that would flatter our generator, whose slices are such
runs, and do nothing for a real carrier.

## Three costs that grew with the cluster
- A gateway looked through the whole listing for each bidder's question. It now looks up the auctions that are asked for.
- A bidder sent each shard its whole list of auctions to watch. It now sends each its own.
- A worker looked on its disk for every sibling's shard at once, with a thread for each. With 1,008 workers on one machine that used up
  its 32,768 process ids and killed four of them; the results were right all the same. Among 36 workers with 144 shards, the
  median one had 61 threads, and now has 11 (c773ca0).

## Workers that come and go
On one busy 32-core machine, with 1 to 4 workers an operator, six shards, and two normal rounds of 60 s (ae2759a): one operator added a
worker, one drained one, and four each lost one with its disk. All 825,763 bids were saved and every result was right, with p99 of 372 ms for
receipts and 695 ms for results. Three workers each and a window of 60 s saved everything too. With a window of 8 s they had once lost 47% to the
close: the last sheet is then due 27 ms before it.

Slices of the load have no giant carrier, so one was tried alone (c773ca0): 2 million bids from 40 carriers in 120 s on four shards. The
busiest then sends about as fast as the busiest of 4,000 would at 100 times Tidewater. All were saved, with p99 of 87 ms and 892 ms.
Hot auctions need no placing. Drawn as the generator draws them, with 12,500 auctions a shard, the fullest of 144 shards is 2.5% over the mean.
