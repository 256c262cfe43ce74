# Postings, the shuffle and groups under faults

## The problem

Postings, intake by bidder, groups, vouchers and successors had been tested under faults only in the simulator, or by restarting a quiet cluster. The
[list of promises](../verify/promises.md#what-checks-them) named none of them, and a history did not show what a sheet posted. This is an independent check, written from the documents.

## Options

| to check postings | for | against |
| --- | --- | --- |
| `run --posted`, with postings in the history | Full load, cheaters and cut links | It posts each auction once, without terms, long before the close |
| Real agents, over their API | Changes, withdrawals and terms at the close; awards, proofs and successors; bidders can be killed | Ten parties, and no cheater |

Each misses what the other sees, so we built both: the `posted-` schedules, and `agents.py`. Doctored records show that each new rule can fail.

## What we found

No run lost, doubled or changed a saved bid or posting, or gave a wrong result. `agents.py` dealt 13 faults, among them four kills of all 28 nodes, and checked 2,317 listed postings and 90 proofs.
Ten old schedules and eight new ones kept every promise at the small size.

Five operators each lost another shard's worker at the close. This is the longest wait for a result, at 60 ms, in one run each of a debug build:

| bids a round | no fault | killed | paused | wiped, beside a liar |
| --- | --- | --- | --- | --- |
| 1,200 | 0.84 s | 2.44 s | 2.29 s | 2.39 s |
| 400,000 | 2.99 s | 3.26 s | | |

So the loss costs about 1.6 s, and the target is 3 s. The second row cannot show the cost: the machine was busy, and more so in the run without a fault.

## What failed

Four new schedules also ran at full size, on a machine that was compiling too. Three broke `timely`, which depends on speed, in one round each, and broke nothing else.

| schedule | late sheets in that round | how long their own clients took to send them (median) | sent too late to arrive |
| --- | --- | --- | --- |
| `five-shards` | 27% | 0.3 s | 5,670 of 6,137 |
| `fleet-wipes` | 39% | 1.1 s | 8,150 of 8,810 |
| `posted-kills` | 12% | 0.25 s | 2,694 of 2,877 |

In their other rounds that median was 4 to 33 ms. So the clients were short of CPU, and no sheet that was due a second before the close was left out. We neither changed these runs nor repeated them.
The next section has them with a release build.

The agents that we killed were between two requests, so the check's allowance for a request without an answer was never used.

## The check repeated on the final code

A second independent check used a release build, and ran everything once. `agents.py` kept every promise through 13 faults, with 6,856 requests saved, 2,398 postings listed and 90 awards proved.
So did all 18 schedules of `make best-faults`. Then the three schedules above ran at full size, one at a time, on 32 cores that other work was using too.

| schedule | load average, start and end | cores busy just before | late sheets | longest wait | verdict |
| --- | --- | --- | --- | --- | --- |
| `five-shards` | 25, 14 | 6 | 1.3% in round 0, **19%** in round 1 | 3.67 s | **broke `timely`**, and nothing else |
| `fleet-wipes` | 11, 9 | 5 | 0.3% | 1.05 s | kept all 25 rules |
| `posted-kills` | 7, 6 | 2 | 0.2% | 0.43 s | kept all 25 rules |

**`five-shards` has no fault, and has now broken `timely` in both of its runs at full size.** We did not repeat it. Every late sheet was due in the last 0.55 s. Their clients took a median of 0.24 s to send them,
against 0.01 s in round 0, and sent 3,582 of the 4,299 too late to arrive. Receipts were slower too: 0.95 s at p99, against 0.15 s.

A debug build and other work no longer explain that. The operators themselves used 466 of the machine's some 600 busy CPU-seconds. Over five seconds, 8 cores were busy before the first close and 23 before the second,
and the workers' logs show triples being prepared right up to the second. Our guess is that 35 workers who refill their pools take the cores from the clients' rush. We have not shown it, and clients on machines of their own would tell.

We also read the last three changes to nodes and clients as an attacker would, and found no way to hang a bidder or a window. Two of them can cost time:

- A window that needs a lost worker's shard to move now waits 60 s for that, not 10 s. Any deployment that is stuck in its clearing has the same effect on the moves of all others.
- A bidder that has lost every answer asks again within 2 s, or within about 6 s if two cheaters in a row say that the window is still open.

The test of repeated watches checks the set of claims alone. It would pass if `report` never consulted that set.
