# A stream for a crowd

## The problem
In [Nation](2500-where-nations-time-goes.md) one auction has 52,000 bidders. Its batch took 48 to 50 exchanges where the others took 35 to 41, and everybody waits for the last shard.
All the lists of a batch go through the same stages. Beside 800 short lists, whose bits are dear, the long one is taken down slowly.

## The options
These are exact counts for that auction's shard, of 1.3 million rows. The time is a model's: eight streams take turns on one line of 125 MB/s, and a hop is 32 ms. It gave 1.8 to 2.2 s where the best real shards took 2.3 to 2.9.
The last column came after the tournament with losers.

| dealing; price of an exchange | the deepest stream; opened bits and products a row; seconds | the same, with losers |
| --- | --- | --- |
| runs of equal weight | 51; 392, 404; 2.18 | 45; 213, 254; 1.70 |
| the same, if there were no crowd | 39; 398, 393; 1.79 | 38; 205, 240; 1.46 |
| **the crowd alone in the last stream** | 41; 366, 394; **1.81** | 39; 213, 258; **1.49** |
| that, and the others sorted by size | 47; 339, 367; 1.96 | |
| that, and a stream for those with over 1,000 bids | 45; 340, 352; 1.94 | |
| runs of equal weight; twice the price | 43; 402, 444; 2.07 | 37; 223, 315; 1.44 |
| the crowd alone; twice the price | 29; 413, 450; 1.68 | 34; 222, 316; 1.36 |

Sorting was meant to let the streams' long layers fall at different times. But a batch of lists that are all alike finds it worth taking more stages, so it lost.

Twice the price would gain 0.13 s more, for 22% more products, which are most of an operator's processor time. The price stays. A deployment that wants that trade declares a faster line.

## What was built
An auction that weighs 64 times the shard's mean is *crowded*. Those go to the last stream, unless they are more than its share, or the other streams would need a further batch. The results are put in order afterwards.
The pool rehearses the crowd apart.

## Triples that a later round lacked
Each batch picks its own gates, and close calls fall differently. Of one template, seven streams of about equal weight took from 2 to 50 blocks. The pool stocked each with the mean of the last round, and no stream can use another's.
So in six of Nation's eight shards some stream waited for triples in a third round, for up to 0.17 s. Each stream now gets, of each template, what the greediest took. What it leaves goes to the next round, so this costs products only once.
In the two later rounds of the next run no shard made any after the close. That run had the new tournament too, so this gain was not measured by itself.
