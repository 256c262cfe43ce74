# 970. A spare worker, with a mirror

## The problem
The target: a worker of a third operator dies in the rush while two operators are down, and results come within 30 s of the close, with
every saved bid counted. The first design said only "move shards to a spare worker". Reading rule W4 showed that this cannot meet the target. A
worker on an empty disk needs the books of five peers, and there are four. The control node would not even move the shard. A killed *process* was
never the difficulty, since its supervisor restarts it on a disk that the witness vouches for. A lost or paused *machine* stopped the market until it came back.

## Options
| option | why not, or why |
| --- | --- |
| Let an empty disk go on with four peers | A sheet saved by the dead worker, two cheaters and the two that are down would be lost, and a timer would have decided that. Not built |
| Tell the control node each book's length and hash | The successor could then see that it lacks a sheet, but not get it: the peers copy a book one tick after its receipts. Not built |
| Shared disks | Needs fencing that we cannot check, and does nothing for a paused worker. Not built |
| **Send each commit to the spare, and wait for it beside the sync** | Built. The spare then stands where a sibling's handover would put it, so the chain of disks, the estates and W4 are used unchanged |

The mirror is in the spare's memory and scratch file only. So it cannot be a backup, and needs no witness.

If the *spare* falls silent, the worker must go on, and the spare must then never be believed. Three ways to settle that were considered.
- The control node could decide, but a replaced control node may go on running.
- The worker could begin a new incarnation, which needs no new entry. But every shard would then reload its sheets and lose its triples, because an idle machine had failed.
- **A `MirrorDrop` entry**, which the ledger refuses once a successor is announced. Chosen. It costs a second's patience and one block.

## What the model and the argument added
`verify/models/tests/mirror.rs` needs all of seven safeguards. The one that was not obvious is that *answers* must wait for the spare too. A handover proves that the old worker has let go, and a
mirror does not. A paused worker that woke could tell a bidder under V5 that no higher range exists, beside two laggards and two cheaters, while its successor had granted one.

## A wrong guess
A test wiped all five workers of one shard while two operators were down, and expected results in 30 s. All five spares had the open books, but the records of the round before were then only with
the two that were down, and W6 rightly waits for them. That test was replaced by two: with four wiped, results come in time. With all five, nothing moves until the two return, and no bid is lost.

## Figures
Real processes on one busy 32-core machine, 60 ms apart: a fifth of Region (2,000 parties, 1,000 auctions, 200,309 bids), two shards and a spare for each operator, and two operators killed 30 s before the close. One run each.
Every bid was saved, and the oracle agreed with every result.

| fault | silence before the move | the close moved by | results after the scheduled close |
| --- | --- | --- | --- |
| a worker killed 1 s before the close | 6 s | 24.0 s | 25.6 s |
| a worker paused 5 s before it | 6 s | 19.9 s | 21.8 s |
| a worker killed 1 s before the close | 3 s | 20.9 s | **22.8 s** |
| a worker paused 1 s before it | 3 s | 18.5 s | **19.9 s** |

In the first run, 6 s went to the silence, 0.7 s to the announcement, 1.0 s to reading the mirror, and 0.5 s to the peers' reports. Then come the 15 s of least time that bidders are promised after any outage,
and about 1.6 s for the move's way through the log. So the silence was the only large part that could go. While a shard has no quorum, a needless move harms nobody, and it now takes 3 s. The mirror is also read 8 MiB to a sync, and not 1.
The two changes were measured together. What the mirror costs a healthy round was not measured.

The drill's first try failed although the spare served within 4 s: the bidders' file named only the dead worker as that operator's gateway. The runbook now says to list the spare.
