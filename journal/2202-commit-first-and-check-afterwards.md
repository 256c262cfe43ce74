# Commit first, and check afterwards

## The problem

A worker decided whether a sheet was in time when its turn came, and not when it arrived. So a burst, a flood or a few missing cores refused timely bids and withdrawals, and that changes winners.
At an earlier commit, a burst of five times the sheets had 257,000 of 6 million bids refused.

## Options

| option | verdict |
| --- | --- |
| More speed | It moves the limit, and a larger burst still passes it |
| Note each arrival, and seal once the backlog is verified | A flood then delays the seals, and cheaters can choose among sheets for as long as it lasts |
| Commit to the unverified sheets by a hash at the close, and show them later | A cheater can withhold its list, which is a choice too. So acks must have the bytes |
| A door that checks nothing, books with a checked part and a *tail*, and quotas counted after the agreement | Modelled first (16,492 states), and not built. It has two paths for a sheet. Loans, party seals, series and the capacity would all need rules for tails, and the door needs a quota of its own |
| The same, but only under overload | Operators that disagree on which path a sheet takes sight different names, and none gets three |
| Count a sheet on three sightings, whatever its signature, since the link is the party's | Three cheaters could then forge a bid, and the record would prove nothing |
| **Check all but the signature on arrival, and verify that afterwards** | Chosen. The signature and the receipt are most of a sheet's cost. Quotas, loans, revocations, series, recovery and spares stay as they were |

## The rules

[R2, R3, S2 and S8](../docs/protocol/inputs.md) state them, and [the arguments](../docs/protocol/arguments.md#a-timely-bid-counts) have the proof.

- Sightings and books name a *stamp*, which covers the signature. A party may send a true signature to some and a false one to others, and all must still agree.
- A false signature costs only its own party's room, since it came on that party's link. That fails for a replaced key at a gateway that lags, so such a party's signatures are verified at once.
- After the close a worker sweeps its sockets, takes what came in time, and says its *last word*. It seals once each of its sheets is sighted, or denied by three.
- A last word does not repeat its sightings, which would double them. It has their checksum, and a worker that has lost some asks by name.
- A sheet from format 12 keeps its id as its stamp, so the migration needed no new step. In a record, an index beyond the list of sheets means a stamp.

**The promise.** A valid sheet within its quota counts if five honest workers have read it before their close, and do not restart. Four are not enough: the model finds a run in which one of its three honest workers misses a sheet, and that does not count.
A window without a clock keeps its roll call, and has no such promise.

**Deleted:** `Busy`, held sheets and their verdicts in the client, the catching up after a gap in the heartbeats, the hurried requests for sightings near the close, and the cap on late sheets.

**The sweep.** A starved door is behind its sockets, and a sheet that it reads after the close may have come before. A fixed grace would let late bids in. `SO_TIMESTAMP` would change every read.
So after the close the door asks `TCP_INFO` how long the link has had no data, and takes 20 ms off. That fails on a link which has brought anything since the close, over QUIC, through a sibling, and off Linux. The time of reading then counts.

## What the model showed

`verify/models/tests/tails.rs` has four operators with one cheater, a false signature from the party or from a thief, lost sightings, a move and a restart. It takes out 14 safeguards one at a time, and each breaks a promise.
Three that the first model had added to the first design are still needed: last words close the others, cover all sightings, and name the move. `receipts` searches the real `Intake` through restarts, lost disks and revocations, now with stamps.

## Figures

**In the simulator**, with 60 parties that send for 4 s, until 0.5 s before the close. These are the lab's tests in `outages::overload`, before the sweep.

| workers slower by | sheets | saved before | saved now | last verdict, s |
| --- | --- | --- | --- | --- |
| 20 | 24,052 | under half | all | 7.3 |
| 40 | 24,052 | | all | 18.8 |
| 80, one honest party beside 59 that flood | its 80 | 29 | all | 13.3 |
| 160 | 9,052 | | all | 43.7 |
| 320, with two operators paused | 3,052 | | all | 20.6 |
| 640, the same | 3,052 | | all, but the close moves | 80.1 |

**On real processes.** All are single runs on a machine whose 32 cores had a load of 70 to 490, so the nodes got a varying part of their cores, and the clients fell behind too. They show who is refused, and no speed.

`benchmarks/overload.py --rate 12000 --seconds 6`, with all fourteen nodes on two cores, has 72,000 sheets. The rest of those refused left their clients after the close.

| code | workers' cores in all | saved | refused, though sent before the close | their longest lead, s | results, s |
| --- | --- | --- | --- | --- | --- |
| 4760f03e | 0.93 | 24,275 | 26,182 | 3.13 | 3.5 |
| verified afterwards | 1.33; 0.78 | 67,048; 34,211 | 1,416; 372 | 0.35; 0.68 | 13.8; 6.6 |
| and the sweep | 1.11; 0.86 | 64,970; 38,638 | 150; 560 | 0.13; 0.63 | 12.3; 4.2 |

The sweep's own gain is not shown by these. In the two runs whose clients kept up, a worker spent 14 µs on each sheet that came, which is about 70,000 a second on one core. The target is 100,000.

`region-burst` at 0.4 of its size, with two operators dead and five workers on four cores:

| code | load | bids saved, of 2,394,965 | sheets refused | of which sent over 250 ms before the scheduled close | closes moved | results, s |
| --- | --- | --- | --- | --- | --- | --- |
| 4760f03e | 60 to 100 | 819,865 | 58,273 | 31,903 | 2 | 59 |
| verified afterwards | 70 to 350 | 2,392,281 | 253 | 29 | 3 | 39 |
| and the sweep | 90 to 490 | every sheet | 0 | 0 | 1 in the burst | not seen: stopped about 2 minutes after the close |

The oracle passed the first two. A moved close gives more time, so these are not the runs that the target asks for. The last row also has a link go to the door after `LastGrant`, which was not timed by itself.

## What it costs

- **A hop.** A seal waits for last words if its author has a sheet that is not yet sighted. With bidders racing the close, agreeing takes 5.9 hops where it took under 5.5.
- Cheaters can choose for that hop longer, and for as long as honest workers take to sweep and to take what they had read. They gain nothing from unverified signatures.
- Under overload receipts come late, so clients send more probes. After a moved close they send every unsaved sheet again: over a million repeats in each run of the burst, old and new.
- A worker that restarts verifies its open windows again.

## What went wrong on the way

- The first batch of signatures had 256 sheets, and only a batch of half the size changed that. At 320 times slower it silenced a worker for 1.6 s, and the close moved. Batches now begin at 8 and grow.
- Batches of 50 ms kept an honest receipt waiting for over 500 ms beside one flooding party. A batch now has at most 16 sheets for each party that waits, or 64.
- A reader did not sight a sheet that was sighted already. Its last word would have denied it.

## Left open

Starved workers [still move the close](bugs/1463-starved-workers-moved-the-close.md). In the burst, appeals stayed open for 2 s, and heartbeats were as late.
