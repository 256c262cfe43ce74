# Lag is no death

## The problem
On 16 cores an operator, Nation's shards moved 29 times and 112 mirrors were dropped, though no process died. [Its rounds stopped](3100-nation-under-real-quotas.md#run-7-sixteen-cores-do-not-serve-it-here).

A control node gave a silent worker 6 s, or 1.5 s if fewer than five other operators served the shard, or 0.5 s once its link had ended. Those fixed times made three loops.

- A move makes its successor the busiest worker of all, with 12,500 handshakes, a mirror to read and old records to check. So it is the next to look lost, and the shard moves back.
- A successor says that it serves only once it has every record. Until then the other operators count one fewer, and their patience falls from 6 s to 1.5.
- A spare that is a second late loses its mirror. Two seconds later it is sent all journals again, and each late batch of up to 1 MiB was repeated four times a second, on a link that loses nothing.

## Reproduced
In the simulator, two operators are down and all ten other workers run and stand still by turns, for 145 s from 25 s before the close. That is what a crowded host does to a VM.
Slow cores alone, at up to 12,000 times the work, moved one shard at most with the mend, and were not run without it.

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

Between mirrors that do not last, the pause now doubles up to 16 s. A long batch is repeated only if the spare's machine has not acknowledged it. That last change has no test and no figure of its own.

## What it costs
A worker that dies while its operator lags is replaced up to 10 s later. P147 now says so, and its 30 s stand. An operator can still be mistaken once in each rush, if lag comes with no warning.
