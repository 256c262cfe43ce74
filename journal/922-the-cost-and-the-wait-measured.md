# The cost and the wait, measured against 5a4d5fe7

All runs were on machines of 32 logical cores that ran nothing else. [Another entry](1192-earlier-figures.md#later-rounds) has those that count. These are the rest, and what we make of them.

## Runs that do not count
| over QUIC, two lying | cores waited for the host, s | CPU of rounds two and three, s | |
| --- | --- | --- | --- |
| 5a4d5fe7, second run | 1,443 | 615, 229 | 53,947 timely bids were not saved |
| 566a9162, third run | 3,873 | 414, 247 | It was ended at our limit of 270 s, before its results were checked |

The first run of 5a4d5fe7 waited 488 s, and the other three under 25. So there are two pairs, and not the three that a ratio should have: 0.39 for the third round, and 0.55 for the second.

## The round of 600 s
The medians give **0.65, where the target is 0.4** and the floor about 0.26. One of the three new runs took twice as much as the others, in its first round too. We do not know why: the six clusters shared one machine, and each had its own seed and cores.
Its results came after 1.6 to 1.7 s, against 1.3 to 1.8, with all nodes and bidders on five cores.

To fit a run into 15 minutes, both players were changed to close the first round after a fifteenth of the period. No node was changed.

What is known to be left:
- A second round makes 720M products and uses 263M, to fill the reserve. A third round was not timed at this pace.
- One light thread cut the workers' time by a quarter in one run on a busy machine. It is the default only under four cores.
- Without the reserve while proofs are needed, the second round with two liars took 89 s for 185, on a busy machine. We kept the reserve: it is filled once, and searches were not tried without it.

## On the way
Single runs, on the lab's delayed links. Each is a first round, with its handshakes.

| | `lane`, two lying: ms; CPU, s | `lane`, two dead | `capacity`, two lying | saved a second at 7,000, 14,000, 35,000 |
| --- | --- | --- | --- | --- |
| 8decfd71, given versions | 1,410 to 1,452; 191 to 204 | | | |
| new intake, door, client and tournaments | 1,446; 196 | | 6,001; 950 | 6,484, 4,790, 5,378 |
| and cheaper links, less work before the close, 24 exchanges for 26 | 1,305; 154 | 1,197; 98 | | |

## Not measured
1% of packets lost, and two workers killed in the last second, were run only on a crowded machine. There the first had slower receipts ([845](845-short-frames-stay-on-tcp.md)), and the second refused half of the sheets as late.
