# 3043. The table of failures, and what each change gains

[The table](../docs/performance.md#when-machines-fail) is of real processes: three runs of `benchmarks/failures.py --stagger 7` at 89ea6c2b, on seeds 743551, 64301 and 629197.
It was not run against an older commit, whose lab has no slow disk. Single runs of 4760f03e on a busy machine had taken 5 to 19 s for a lost worker, 22 to 26 s for a restart of all, and 615 s for the slow disk.

Before [a move gave back only what was lost](3020-lag-is-no-outage.md), one run at a small size took 18.2 s for a hung worker, 19.9 s for a restart of all, and 154 s for the slow disk.

## Each change by itself

In the simulator (`client/tests/bidder/failover.rs`), on the finished code with one change switched off. Each figure is the wait for results after the scheduled close, in seconds.

| a third's worker hangs, so many seconds from the close | -7 | -3 | -1.5 | -0.7 | -0.3 | -0.05 | 0.1 | 0.3 | 0.6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all changes | 3.9 | 0.8 | 1.3 | 2.1 | 2.5 | 2.7 | 2.7 | 2.6 | 2.7 |
| without [the other operators' word](3040-bidders-are-told-where-to-go.md) | 4.5 | 1.2 | 1.7 | 10.5 | 2.9 | 3.1 | 3.2 | 3.0 | 3.1 |
| with the spare's old wait of 3 s | 5.4 | 5.4 | 7.5 | 8.7 | 9.6 | 4.3 | 4.1 | 4.2 | 4.3 |

So the shorter wait gains more than the directions do here, where bids come so often that a bidder soon notices the silence itself.

| | with | without |
| --- | --- | --- |
| all seven restart, [with no grace](3041-restarts-and-slow-disks.md), at six moments | 2.6 to 8.0 | 7.4 to 15.2 |
| flushes of 4 s, allowed for in the log's timeouts, at three operators | 23 to 36 | 60 to 64 |

## What is left

- **8 s does not hold at every moment.** A spare is back 2.0 to 2.3 s after a silent loss, which is just an outage. If only three of the five saw one, they wait 3 s for denials before the close moves. Two of four schedules had one such moment among 27, with 10.0 and 10.6 s.
- One restart of all took 12.2 s. On real processes that close moved by 9 to 11 s, and in the simulator by about 5. We did not trace the difference.
- After a kill in the rush, receipts took 3 to 4 s although the close did not move. That is not traced either.
- A clearing that is interrupted takes 4 to 11 s at this size. The successor has no triples, which we take for the cause.
- None of this was run at Region's size, where a spare must also take thousands of handshakes.

## A witness off the machine was not built

It would let five go on after a power cut without a person ([1446](bugs/1446-which-power-cuts-must-wait.md)). Memory on another machine ends with the same power cut, so it must be on a disk or in a bucket that no restore takes back together with the node's.
Each promise would then wait for a second, distant flush, after its own. That wants a model and a measurement of receipts first.
