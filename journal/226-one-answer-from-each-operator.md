# One answer from each operator

## The problem
On 16 shards, clearing scaled at about 90% of linear and the whole wait at 51% ([56](56-how-far-it-scales.md)). The difference was the delivery of results. A bidder sent a `Watch` to every shard
of every operator. Every shard answered with the head, a proof and an excerpt, even if it had nothing for that bidder, and sent the certificate afterwards. Nearly all of that was relayed by a gateway.

We counted it in the simulator, on one round of `lane` with 512 auctions. There were 160 shippers with about three auctions each, 6 carriers across the market, and 154 parties with nothing at all.
Each shard had its own worker, except that 128 shards ran on 16. The counts are over all seven operators, from the first signature on the head until the last bidder has read. Watches are counted from the start.

| shards | `Watch` frames | frames to a shipper | KB to a shipper | KB to a carrier | frames between siblings | MB between siblings | CPU, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, before | 11,536 | 12 | 9.3 | 51 | 0 | 0 | 287 |
| 4 | 46,262 | 53 | 24 | 65 | 13,163 | 5.6 | 662 |
| 16 | 191,144 | 216 | 89 | 179 | 69,990 | 28 | 1,929 |
| 36 | 469,753 | 498 | 215 | 358 | 175,262 | 72 | 5,947 |
| 128 | 1,664,719 | 1,823 | 820 | 921 | 601,454 | 258 | 22,371 |
| 1, after | 11,606 | 13 | 9.8 | 54 | 0 | 0 | 269 |
| 4 | 11,585 | 8 | 11 | 55 | 240 | 1.3 | 223 |
| 16 | 11,995 | 9 | 11 | 63 | 4,409 | 2.7 | 530 |
| 36 | 12,902 | 7 | 6.8 | 84 | 24,894 | 6.7 | 1,410 |
| 128 | 14,130 | 7 | 7.2 | 182 | 45,694 | 11 | 2,790 |

The CPU is that of the simulator's one thread, in a test build on a busy machine. It includes all else that every node does in that time, such as storing records, so it is only a rough guide. We did not count hashes.
A bidder gets 7 answers and up to 7 certificates, depending on whether those come before the counting ends.

So the cost was in frames, and most frames said nothing: a party with no auction at all got 87 KB at 16 shards, and a shipper 89.

## The options
- **The bidder names the shards that it cares for.** The library had this, as `Focus::shards`. But a bidder does not know where it gets an output, and it does nothing for a carrier. It is deleted.
- **A shard pushes to every gateway what it has for anybody.** That needs no subscription, but sends each part to every gateway, since any of them may have the bidder.
- **A shard pushes to the bidder's home worker only.** A bidder whose home is dead uses another gateway, so this needs the subscription as well.
- **The gateway asks once the results are there.** Shards would keep nothing, but it adds a round trip between siblings to every wait.
- **The gateway subscribes when the window is agreed.** Chosen (rule H6). The list travels while the shards compute. The repeats of a `Watch` before then stop at the gateway,
  and a shard that restarts or moves before the close has nothing to forget.

A shard's report names the watches that it answers as runs of numbers, and has parts only for those that it has something for. An excerpt stays encoded from the shard to the bidder, so the gateway copies it
and the bidder decodes one of the three. Pages no longer carry the head, since they are fetched only once it is certified. The size below which all seven operators send an excerpt, 4 KiB, is now for the whole window.

We counted again once intake went by bidder and bidders moved to their homes: 288 auctions, 48 shippers, 3 carriers across the market and 45 parties with nothing, and a worker for each shard.
The bytes are those of the answers that all operators had sent when the last bidder had read.

| shards | answers to a bidder | KB to a bidder at the upper quartile | KB to the busiest carrier | bytes of subscriptions for a bidder, in each operator |
| --- | --- | --- | --- | --- |
| 1 | 7.0 | 9.9 | 31 | 0 |
| 4 | 6.6 | 14 | 33 | 14 |
| 8 | 5.4 | 13 | 32 | 33 |
| 24 | 5.2 | 13 | 38 | 133 |

## What still grows
- **Proofs.** Each excerpt has its shard's three digests and its own path to the head. With four auctions in a shard that is most of a carrier's 182 KB. One proof for all shards would have to be merged by the gateway. We left it,
  since a real shard has thousands of auctions, and a result's two paths together are never much longer than one path in a tree of the whole window.
- **Frames between siblings** are three for each pair of a shard and a gateway, whatever the number of bidders. They dominate the table's last rows only because 320 bidders are so few.
- **Every shard looks up every watcher**, and keeps an entry for it from the agreement to the publication. That is a few bytes on the wire and one search of a map, where it was a relayed frame each way and a certificate.

We have not run this on many machines, so we do not know yet what becomes of the 51%.

## A wrong guess
We took the subscription to be off the critical path. A test with slow workers then waited 150 ms, where it allows 100: the gateway had never needed its link to that sibling, and dialled it at the close.
Gateways now dial their siblings as soon as they know the routes.

We also took a watch that its bidder had left behind to be harmless. But a bidder that moves to its home leaves one at its first gateway, and a long excerpt is sent only once, so it could go there.
A gateway now drops the watches of parties that have no link to it, before it subscribes.
