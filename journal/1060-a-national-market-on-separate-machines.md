# A national market on separate machines

## The questions, written before any machine was borrowed
On one machine of 32 cores, Region's players take more processor time than its operators, and both are at their peak in the same second ([920](920-a-load-generator-to-believe.md)).
Nation is ten times that, and its 700,000 links alone do not fit.

1. **Can one worker on four cores serve an eighth of Nation, when the players have machines of their own?** Eight of those are the 32 cores that an operator may have. How many cores do the players need so as
   not to be the bottleneck? The smallest cluster that answers this has five such workers, and about as many machines for 12,500 parties.
2. **Do eight such workers serve Nation in 3 s?** This adds what one worker cannot show: the shuffle, results from eight shards, 50,000 postings, and a ledger of 100,000 parties.
3. **Written after the first three runs: do brokers' receipts keep to 0.5 s once their links no longer wait for the beat, and do 32 cores do better as sixteen machines, with sixteen lines?** One machine shows neither QUIC between
   machines at this size nor the lines' limits. It takes as many cores as the second question.

## The method
`benchmarks/large.py`, with one worker to a VM. Everyone is 60 ms apart, an operator's own machines 2 ms. Two operators are dead (and in runs 1 to 4 silent), so **every result waits for the slowest of all the other machines**.
Each of 40 more VMs of four cores plays 2,500 parties, whose disks are in memory. Clients choose their versions, and shippers post every round. A round lasts 120 s: `shorten.py` keeps the pace of its last 30 s, and
presses the rest sevenfold. The players admit everybody without quotas.

The VMs' packets go through a tunnel in user space. It took 0.5 to 0.9 of a core, and dropped packets beyond about 50,000 a second. The host took up to two of some VMs' four cores.
The processors were Zen 3 in one cluster, and had AVX-512 in the others. All the clusters together took 261 core-hours.

## Every run
| | market; an operator's workers | commit | results, p99, by round | receipts, p99 | |
| --- | --- | --- | --- | --- | --- |
| 1 | an eighth; 1 of 4 cores | fcab17c7's player on 114da2a8 | 4.3, 3.6 s | 0.37 s | all saved and right |
| 2 | Nation; 8 of 4 cores, Zen 3 | d28e039d | 12.5 s | up to 4.6 s by slice | unchecked, and bids were late. The player failed in round 2, which was published at 5.0 s |
| | the same, AVX-512 | 3f1f8bf2 | | | no player started: a cluster's file had gained a field that their jobs' encoding cannot leave out |
| 3 | the same | 3f1f8bf2 with eb7f3c60's mend | 5.2, 6.4, 5.0, 4.0 s | 0.63 to 0.66 s | all 200,000 results right. 2,447 of 40 million bids were late, all in the first round and due in its last 0.76 s |
| 4 | Nation; 14 of 4 cores | the same | 3.5, 3.4, 3.2, 3.3 s | 0.64 to 0.65 s | all saved and right |
| | Nation; 16 of 2 cores | | | | given back unused: some lacked AVX-512, so it could not have been compared with run 3 |
| 5 | Region, and one broker with 300,000 more bids; 1 of 4 cores | 51803cd9 | 2.9 s | 0.39 s | all saved and right |
| 6 | the same, on the same VMs | that of run 3 | 3.5 s | 0.53 s | all saved and right |

Runs 1 to 3 were compiled for 1 Gbit/s, and the later ones for 4. **So run 4 changed two things.** The lines carried about 0.7 Gbit/s. But the cost model also charges for products, which are made before the close.
By `explain`, 4 Gbit/s opens 14% more bits than 1 and takes 24 exchanges for 34. No close moved in the checked runs of Nation. Runs 1 and 2 had a counter of requests patched into the gateway.

## Where the time goes
| seconds after the close | 32 cores, rounds 2 to 4 | 56 cores | floor at 30 ms a hop |
| --- | --- | --- | --- |
| agreed | 0.3 to 0.5 | 0.3 to 0.4 | 0.15 |
| a usual shard has computed | 2.8 to 3.9 | 1.8 to 2.4 | 1.35 with 40 exchanges, 0.9 with 25 |
| published | 4.7, 3.8, 3.1 | 2.4 to 2.6 | |
| the last party has its results | 6.4, 5.0, 4.0 | 3.2 to 3.5 | |

- **The line limits the clearing, and the cores do not.** With eight shards a worker sends about 165 MB after the close, at 70 to 90 MB/s. It used 2.7 s of processor time meanwhile, of the 10 s that it had.
- **The auction with 52,000 bidders** takes eight more exchanges, so its shard is mostly the last, by up to 0.8 s.
- **The slowest machine.** Round 2 of run 3 had that auction on a VM whose host took half of its time.
- **The players are a part of the last step.** A machine spends 1.3 to 1.7 s of processor time on its 2,500 parties' results. Their lag was 0.07 to 0.10 s (p99), and 0.4 to 0.7 s at worst. In run 4 the quickest
  machine's parties had their results after 2.75 to 3.0 s. A wait counts at an auction's slowest recipient, and brokers bid nearly everywhere, so the p99 is that of the slowest machine.
- **The rush is not the limit.** At 6,800 sheets a second a worker used 1.1 to 1.7 cores. It held 2.5 GB at most.

## What the runs found
- Run 1: repeated watches took a third of a worker's time during the clearing ([941](941-results-go-first.md)).
- Run 2: the fifth answer often came over 250 ms after the third, so 21,545 parties asked for proofs, which made the gateways drop packets. That wait now grows with the market.
- Run 2: QUIC sent at most 47 MB/s in packets of 1,450 bytes ([1061](1061-long-packets-and-long-sheets.md)).
- Runs 3 and 4: brokers' sheets waited for two or three beats (also 1061). Runs 5 and 6 show the mend, but Nation has not been run with it.
- The player spread a round's postings over nine tenths of the window, even if the round was listed late.

## Tried and undone: triples ahead of a first rush
In run 2 the first round's rush fell 2 s behind while triples were being made. So a first window made 70% beyond its forecast before the rush. Each forecast has its own mix of templates, so a shard made 1,120 million products
for 730 million. It still made up to 65 million after the close, since the final sizes call for yet another plan. The commit is "Make a first round's last triples before its rush".

## Not tried
Sixteen machines of two cores. A stream of its own for a very large auction. A cost model that does not charge the wait for products. Two lying operators at this size, which needs two more full sets of machines.
