# Lag is no outage

## The problem

Once sheets were [taken on arrival](2202-commit-first-and-check-afterwards.md), overload refused nothing, but it collapsed in time ([1463](bugs/1463-starved-workers-moved-the-close.md)).
`overload.py` at 35,000 sheets a second on two cores saved 13,122 sheets, moved the close, and gave no results in 60 s. `region-burst` did not end in 420 s.

## The causes

We logged why each worker lost touch, and how much time its driver spent on each kind of message.

| cause | how it showed |
| --- | --- |
| A gap of 2 s between heartbeats was an outage, whatever made it | A real worker on a seventh of a core found all six peers silent for about 2 s at once. It was itself late |
| A commit that took 2 s was an inability, although a sheet now needs no disk before the close | By reading, and [with a slow disk](3021-a-close-moves-by-what-was-lost.md) |
| An appeal aged while its answers waited in the worker's own queue | In the simulator at 640 times slower, seven appeals moved the close after the first two causes were gone |
| After the close, a worker asked each peer about 16,384 sheets at every third tick, answered or not. It also fetched sheets that waited in its own backlog | Inferred. 60,000 sheets on one core took 37 s to be sealed, with nobody out of touch. We did not see the storm itself on real processes, and it has not recurred |
| A suspended worker's `NotReady` overtook the receipts for earlier sheets, so the client took all those for lost | By reading |
| After the close, each probe of a client had one more sheet than the last, although R4 forbids an answer | Nine in ten of the repeats came after the close |

## Options for the heartbeats

Only the last was built.

| option | verdict |
| --- | --- |
| A longer timeout | It moves the limit, and real outages of that length go unseen |
| A thread of their own | The sender is then on time, but the link's reader, the inbox and the receiver's driver still wait for cores. The simulator has one core for all of them |
| Count silence in ticks | That works if all are equally starved. With two dead and one starved, the four others see an outage |
| Processor time as the sign of life | A pause in the middle of an overload has some too |
| **Let the heartbeat that ends a silence explain it** | Chosen |

A heartbeat says since when its sender has been able, and its *lag*: how late its ticks have come while the process ran. Silence makes a worker wait, at the close too. It breaks the rush only
if the sender has had a break by its own account, or if the gap less both lags is still 2 s. A cheater gains nothing, since it could always say that it is able.
A thread that only sleeps tells a busy process from one that stood still. It runs only in the last 30 s before a close.

Appeals get no such excuse from their peers, since they exist to catch cheaters who say that they are able. Their age goes by the worker's own ticks, and stands while answers of three peers wait in its queue.

A starved worker also takes no sheet in the last 1.5 s while its door is behind. In one run before that, the door had been half a second late, which refused 545 timely sheets. Its gain by itself is not measured.

## Figures

In the simulator, with a bare quorum that is 640 times slower and 3,054 sheets:

| change, each added to the last | close of the round | last verdict, s | sheets asked about |
| --- | --- | --- | --- |
| before | moved | 80 | |
| lag, commits and `NotReady` | moved | 78 | 95,657 |
| no repeats into a busy peer's queue | moved | 55 | 53,340 |
| appeals | stands | 51 to 54 under three schedules | about 8,500 |

The signatures alone take 39 s there. At 160 times slower with all seven, the first change was enough.

With a single sheet in each probe from the close on, the repeats at 160 times slower fell from 22% of the sendings to 5%.

On a quiet machine, one run each, without the change to probes after the close:

| run | saved | refused | the round's close | results, s | repeats |
| --- | --- | --- | --- | --- | --- |
| `overload.py --rate 35000 --seconds 10`, two cores, before | 13,122 | 0 | moved | none in 60 | 248,819 |
| the same, now | all 350,000 | 0 | stands | 51 | 272,881 of 2.45 million sendings |
| `region-burst`, before | | | | none in 420 | |
| the same, now | | 44,098 sheets | stands | 7.5 | 111,531 |

The 51 s are work: both cores are busy throughout. The refused sheets of the burst had mostly left their clients after the close, by up to 2 s. The workers had no backlog by then, and 10,000 clients shared one disk.

A second run of each had all the changes, and the door's. The host took more of the cores this time. No oracle checked these runs or those above.

| run | refused | of which sent before the close | closes moved | results, s | repeats |
| --- | --- | --- | --- | --- | --- |
| `overload.py`, as above | 18,090 of 350,000 | 385, by up to 0.48 s | none | 39 | 94,809 |
| `region-burst`, with all disks in memory | 572 of about 609,000 | most, by up to 0.25 s | none | 7.2 | 40,833 |

So the clients' disk was the cause of nearly all the burst's refusals. The target of none is not met.

## What is left

A starved door still reads some timely sheets after the close.

A round waits for the results of the round three before it, which bounds memory. So with rounds of 20 s, results that take over 50 s move that later close.
A partition is noticed later while both of its sides lag, by 10 s at most.
