# What the beat costs

## The problem

The calm [beat](3060-silent-parties-and-a-shorter-beat.md) fell from 250 to 80 ms, which brought the slowest 1% of receipts under 200 ms. Tidewater then took 1.14 times the processor time, and calm Region 1.2 times.
The beat was blamed, and had never been timed by itself.

## By itself

`overload.py --rate 110 --seconds 90 --window 100` is Region's calm rate, for 60 s far from the close and 30 s near it. Four clusters ran side by side, three times, from one build in which a variable set the beats.
There was no delay, and other runs shared the machine. All 9,900 sheets were saved each time.

| far from the close; in its last 30 s | seven workers' cores | receipts, p99, s |
| --- | --- | --- |
| 250; 50 ms | 0.197, 0.192, 0.203 | 0.25 |
| 160; 50 ms | 0.217, 0.212, 0.225 | 0.16 |
| **80; 50 ms** | 0.269, 0.259, 0.272 | 0.08 |
| 80; 80 ms | 0.246, 0.238, 0.254 | 0.08 to 0.09 |

So the short beat costs a worker 15 ms in each calm second, or 1.8 ms for each further beat. In a round of 600 s that is 8.6 s, more than all that calm Region lost. In Tidewater it is 3 s of the 15 that its seven operators lost, so **the rest has another cause**.
A profile is flat: switching threads takes a tenth, and so do the flush, sending and the signatures.

## Options

| option | verdict |
| --- | --- |
| The short beat only in busy shards | A beat with no sheet does no work, so the busy shards are those that pay. The others would gain little, and their receipts would take 350 ms |
| A longer beat everywhere | At 60 ms apart a receipt takes 99 ms and the beat. So 200 ms allows 100 at the very most |
| A longer one where operators are near each other | That would serve benchmarks on one machine, and no real exchange |
| 80 ms in the last 30 s too | It saves 2 s a round among seven operators, and ticks no longer fall on beats. Region's receipts take 191 to 194 ms as it is |
| **Leave it** | Chosen |

**The two targets conflict, and that of 0.4 times the processor time stays missed.** Even the long beat would leave the calm at about 0.85 times. Receipts under 200 ms cost a worker 1.5% of a core, outside the rush that sets its size.
