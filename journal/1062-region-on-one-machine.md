# Region on one machine

## The slow first seconds were a storm of questions
[Earlier](920-a-load-generator-to-believe.md), receipts took 4 to 6 s in a window's first 12 s, and we had guessed at reservations. We counted the gateway's requests by kind.

The player started `stay_ready` for all 10,000 clients in the same millisecond, 3 s before the window. Each asks all seven operators a dozen questions. Once answers took 250 ms, every question was repeated to all seven,
appeals began, and probes replaced live links. On a crowded machine that made 18 million TCP segments, receipts of 16 s and 54,000 unsaved bids. With the machine nearly to itself the same build got by: 2.1 s and 0.37 s.

Two things changed. Clients [follow the time that answers really take](955-reconnecting-without-a-storm.md). And a large crowd now starts over 8 s, asks for later rounds over 2 s, posts throughout the window, and rests for 2 s after its results.
The player's change by itself, in one run each: the operators' processor time fell from 389 to 344 s, and the first 3 s' receipts from 662 to 209 ms (p99). The second of those runs lost its cores in the rush, and took 2.5 s and 0.53 s.

## Where the processor time goes
The profile is flat. A third goes before the window opens: handshakes, first questions and output keys. Of the rest, the kernel has 30%, and no function of ours has 3%.
With no bids at all, five operators took 131 s, of which 34 were probes in the last 30 s. Huge pages had been tried before, and were not again.

## A rush that is too dense for one worker
With 60% of the sheets in the last 3 s, 26,000 come each second, and one worker takes about 20,000. Parties take turns, so those that missed were the brokers': 8% of the sheets, and 40% of the bids.
The intake's one task is about 40% of the light threads' time, and checks are 40% of that. To move those to other threads would need cores that a small machine lacks, so we left it: such a market needs a second shard.

## Region itself, after the new delivery
With two dead and two workers each, ahead of other work on a busy machine, two runs took 1.71 and 1.72 s, with receipts of 0.36 s and 306 and 309 s of processor time. Every bid was saved. The oracle did not check them.

## With two lying
9afee6e9 and 5a4d5fe7 ran in turn, three times each, on a machine of 32 cores that ran nothing else. **No run counts**, since each left timely bids unsaved.

| | results, p99, s | receipts, p99, s | operators' processor time, s | timely bids not saved |
| --- | --- | --- | --- | --- |
| 9afee6e9 | 3.9, 2.8, 3.1 | 6.5, 3.8, 3.5 | 735, 658, 639 | 74,675, 36,905, 26,253 |
| 5a4d5fe7 | 15.0, 22.4, 27.1 | 9.8, 29.7, 19.0 | 981, 994, 1,013 | 24,054, 42,010, 17,317 |

The machine's host withheld 538 to 1,011 s of processor time in five of the runs, the three new ones among them. [That was the cause](1190-what-two-liars-cost-region.md).

## Stretched and skewed
One run each of 951d78e0, on a quiet machine of 32 cores that also plays the parties. Two operators are dead, and each of the others has one worker unless it needs more. That machine takes about 1.6 times the processor time of ours.

| case | results, p99, s | receipts, p99, s | timely bids not saved | |
| --- | --- | --- | --- | --- |
| `worker-dead`: a third operator's, 1 s before the close, with spares | 21.3 | 2.2 | 0 | right. 877 s of processor time |
| `worker-paused` | 20.8 | 0.43 | 0 | right. 771 s |
| `burst`: five times the auctions in a second round | 29.2 | 78 | **2.6 of 6 million** | right for what was saved |
| `late`: 60% of the sheets in the last 3 s | 3.4 | 4.4 | **485,000** | the same |
| `auctions`: 50,000 | 2.2 | 1.2 | **13,217** | the same. On our machine, posted and unchecked: 2.4 s, 0.36 s, and all saved |
| `whale`, `parties` (100,000), `bids` (10 million) | | | | no verdict within the 150, 540 and 660 s that we gave them, which include making the workload and checking it |

**The burst is a miss, and was not profiled.** Its rush has about 24,000 sheets a second, which is past one worker's 20,000. But that does not explain receipts of 78 s.
Runs with spares cost far more processor time than any without, which was not looked into either. [Both were later](1191-a-burst-on-too-few-cores.md). The three sizes without a verdict were [run on separate machines](1060-a-national-market-on-separate-machines.md), the crowd with 52,000 bidders.
