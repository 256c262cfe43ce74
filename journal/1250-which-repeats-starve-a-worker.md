# Which repeats starve a worker

## The problem
Workers that are short of cores [get slower still](1191-a-burst-on-too-few-cores.md), since 10,000 clients then repeat questions, appeal, dial beside their links and send sheets again. We did not know which of these does the harm.

**Here it was mostly the dials.** Nothing below is in the product. [Another cure](1270-no-repeats-into-a-queue.md) is.

## How we measured
Region, with two operators dead. Once bidding begins, the five workers share two cores, and all else has six. Three or four such runs went side by side, each on its own cores, from one build with switches.
Each was ended 66 s after bidding began, and none was checked by the oracle. The machine's load was 130 to 220, and the unchanged client saved 28,000 to 75,000 of 108,769 sheets. So compare only within a batch.

Figures are thousands, for all clients together. A sheet counts once for each operator that is sent it again. Saved sheets are read from the players' logs, whose last lines may be missing.

| batch | client | saved | handshakes | sheets sent again | questions repeated | appeals |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | unchanged (it signed only 90,000) | 75 | 18 | 148 | 476 | 5.1 |
| | a | 87 | 21 | 198 | 315 | 4.7 |
| | a, b, c and d | 98 | 5 | 42 | 266 | 5.4 |
| | all four kinds left out, and no probes | 94 | 0 | 0 | 180 | 0 |
| 2 | questions repeated only after 8 s | 45 | 46 | 535 | 95 | 5.0 |
| | appeals only after 30 s | 65 | 37 | 354 | 388 | 0 |
| | no sheet sent again | 80 | 27 | 0 | 422 | 4.6 |
| | **no dial beside a link** | **98** | 0 | 135 | 301 | 5.6 |
| 3 | unchanged | 42 | 61 | 756 | 641 | 7.8 |
| | a | 47 | 61 | 630 | 637 | 8.6 |
| | a and b | 36 | 57 | 817 | 672 | 8.2 |
| 4 | unchanged | 28 | 74 | 1,061 | 579 | 6.9 |
| | a | 34 | 62 | 918 | 621 | 6.8 |
| | a and b | 28 | 57 | 893 | 525 | 6.8 |
| 5 | unchanged | 28 | 52 | 725 | 454 | 9.6 |
| | no dial, and no sheet sent again | 71 | 0 | 0 | 418 | 8.9 |
| | a, b, c and d | 88 | 6 | 100 | 332 | 7.6 |
| | all four kinds left out, and no probes | 95 | 0 | 0 | 167 | 0 |
| 6 | unchanged | 38 | 51 | 724 | 436 | 9.2 |
| | **no dial beside a link** | **85** | 0 | 502 | 499 | 8.5 |
| | no dial, and no sheet sent again | 94 | 0 | 0 | 369 | 8.1 |
| | a, b, c and d | 87 | 10 | 118 | 205 | 8.5 |

To leave a kind out shows its cost, and is no cure: a client that never dials beside a link is slow to find a machine that has lost power.

## The cures that we tried
| | |
| --- | --- |
| a | Bidding's timeouts follow the time that answers take. They [were meant to](955-reconnecting-without-a-storm.md), but `Driver::set_times` reads the bare round trip |
| b | Receipts are timed too, and not only answers to questions |
| c | An answer counts for up to 8 s, not 2. It is kept for 20 s, not 5, and a long lag is remembered for longer |
| d | One slow answer from each of three operators is enough, not two in a row |

We had taken **a** for the cause. It saved 11 to 21% more in each of three batches, but the workers still collapse, and with **b** even that gain was gone, so it may be noise.
With a and b, the client's 247 simulated tests and the lab's 62 of outages pass. A new test, in which syncs take 2.5 s, does not: ten sheets were still sent again 81 times. We did not find out why.

**All four together end the collapse**, in each of three batches. They were not kept, for two reasons.
- With d, `the_answer_to_one_probe_brings_back_all_that_was_lost` takes over its 3 s.
- With c, a probe may wait 24 s where it now waits 6 s at most, so a power cut just after a busy moment would be noticed late. That is read from the code, and was not run.

Neither c nor d was measured by itself.

## What to try next
Change only `Connection::replacement`. It dials once a roll call is late and the link has brought nothing for a second, and a starved gateway is silent for longer than that.
The budget slows the later dials of one client, but 50,000 links each get a first. That first dial should wait longer if this very link has lately brought a slow answer.
A test must then cut the power just after a busy moment.

The commits are "Try each kind of a client's repeats by itself", which has the switches, "Let bidding's timeouts follow the time that receipts take" and "Count the sheets that are sent again to slow operators".
