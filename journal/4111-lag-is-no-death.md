# Lag is no death

## The problem
On 16 cores an operator, Nation's shards moved 29 times and 112 mirrors were dropped, though no process died. [Its rounds stopped](3100-nation-under-real-quotas.md#run-7-sixteen-cores-do-not-serve-it-here).

A control node gave a silent worker 6 s, or 1.5 s if fewer than five other operators served the shard, or 0.5 s once its link had ended. Those fixed times made three loops.

- A move makes its successor the busiest worker of all, with 12,500 handshakes, a mirror to read and old records to check. So it is the next to look lost, and the shard moves back.
- A successor says that it serves only once it has every record. Until then the other operators count one fewer, and their patience falls from 6 s to 1.5.
- A spare that is a second late loses its mirror. Two seconds later it is sent all journals again, and each late batch of up to 1 MiB was repeated four times a second, on a link that loses nothing.

## Reproduced
In the simulator, two operators are down and all ten other workers run and stand still by turns, for 145 s from 25 s before the close. That is what a crowded host does to a VM.

| each runs for up to; stands still for up to | moves: before, now | mirrors dropped | results, s |
| --- | --- | --- | --- |
| 12 s; 3 s | 57, **2** | 11, 15 | 50, 34 |
| 6 s; 3 s | 56, **2** | 23, 17 | 140, 43 |
| 10 s; 4.5 s | 49, **3** | 35, 27 | 132, 115 |
| 16 s; 6 s | 40, **5** | 20, 29 | 91, **128** |

These are single schedules, with the wait and the mirrors changed together. Every bid was saved in all. A standstill of 2 s is an outage, and moves the close whoever has the shard, so long stalls still cost minutes. With stalls of up to 6 s, a move was as good as waiting.

## The options
| option | verdict |
| --- | --- |
| a longer fixed wait | It moves the limit, and every real failure pays for it |
| signs of life from a thread of their own | They would still wait for the host and the line, and a worker whose tasks hang would look well |
| go by the kernel's acknowledgements | A paused process has those too, and its spare must take over |
| ask the spare whether it hears the worker | It shares the worker's line and load |
| the worker states its lag, as [in the rush](3020-lag-is-no-outage.md) | It knows nothing of a full line or of stolen time. The control node sees all three |
| no second move for some minutes | A successor that really dies would stop the rounds |
| **wait longer, by the lateness that has been seen** | Chosen. It needs no new message, and a healthy operator's times stay as they were |

The wait grows by three times the second worst lateness of one worker's reports in the last two minutes, and by 10 s at most. It grows for all of the operator's workers, since a successor inherits the load.
The worst is left out, so that one pause slows no later takeover. But a silence that has cost a live worker its shard counts twice, so that one move does not cause the next. A silence of over 10 s is a hang, and teaches nothing.

Between mirrors that do not last, the pause now doubles up to 16 s. By itself that takes a stalling spare from 27 dropped mirrors in 145 s to 10. A long batch is repeated only if the spare's machine has not acknowledged it. That last change has no test and no figure of its own.

## What it costs
A worker that dies while its operator lags is replaced up to 10 s later. P147 now says so, and its 30 s stand. An operator can still be mistaken once in each rush, if lag comes with no warning.

## On real machines: the moves ended, and the stop did not
Nation ran again on VMs of two cores, at 3d579b61's code ([4110](4110-where-nations-time-goes-now.md), question 2). Of each such VM the tunnel took a core and the host 0.4, which left the worker about half a core.

**Workers were silent for over 1.5 s 937 times, and five shards moved**, each after a silence of 14 s or more. None moved back. But the first round was agreed only after 44 s, and had not been computed after 129.
We then paused the players, and it was published 23 s later. So it is the bidders' own traffic that keeps such workers down. We counted a worker's packets by their lengths.

| stage | what fed it | |
| --- | --- | --- |
| 9 s before the close | A first round's forecast ordered more triples, at 28 MB/s. From then on the VM had no idle time | open |
| the rush | More packets came than the tunnel carries. Seals took 7 to 44 s | the machine's limit |
| a sibling is 2 s late | Its siblings told **all** their bidders that they were cut off. Those dialled elsewhere, were relayed, and dialled home again, and meanwhile the door's quick path was shut. Up to a tenth of a player's parties moved in 10 s | **mended** |
| results are 10 s overdue | Every party asks all seven again every two seconds. Together with its probes that was half of the requests | open |
| a worker is 16 s late | Its bidders give their links up and dial. Its queue of calls was full, and a call that nobody takes is free in their budget. **Calls were 30 to 85% of the packets that we caught**, at 4,000 to 12,000 a second, and under 300 a second were taken | open |

The same storm held up the parties' start for 150 s, and ended by itself there.

**The mend.** A silent sibling looks the same from every gateway. So a gateway now says after 2 s that it is cut off only to the bidders whose sheets that sibling takes, and to the others after 10 s.
The price is that results wait up to 8 s longer behind a real cut between two siblings, if the bidder needs that operator's word.

**Why the calls are not slowed.** A call that is turned away costs about eight packets. At the budget's longest pause of 4 s, 12,500 bidders would still fill this tunnel. A pause of half a minute would do, but a bidder must be back within seconds of a real outage,
and cannot tell the two apart without a link. The gateway would have to name a pause while it still has one. That is a new message, and is not built.
