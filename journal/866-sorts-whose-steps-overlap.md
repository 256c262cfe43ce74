# Sorts whose steps overlap

## The problem
[Counted on uneven rounds](865-whether-the-gain-is-general.md), the deepest examples but for loops were those that sort: 530 to 1,200 exchanges, and no gain. A list of 2,850 rows takes 78 steps of Batcher's network,
and each step waited for a whole comparison.

## What we built
A bit of the smaller key follows from that bit and the higher ones. So a comparator that goes from the top bit down lets the next step begin two layers later, whatever the width. S steps on W bits take W + 2S layers,
for three ANDs a bit. With one AND of three inputs they take W + S, for six products. The rest of a row follows the last flag. Public sizes choose among these two and whole comparisons.

A key is usually a field of the row too. Equal gates used to be merged by themselves. Now the key is swapped by other gates, so such copies are dropped beforehand.

| exchanges; millions of products; of opened bits | 2,000 auctions of 200, before | after | 20 of 20, exchanges before | after |
| --- | --- | --- | --- | --- |
| `yard_space` | 547; 2,219; 1,626 | 233; 1,993; 2,474 | 232 | 127 |
| `standings` | 569; 3,127; 2,091 | 313; 1,957; 3,169 | 231 | 140 |
| `depots` | 1,068; 4,419; 3,532 | 567; 3,986; 4,635 | 498 | 293 |
| `dock_doors` | 1,189; 10,153; 7,048 | 918; 8,177; 9,252 | 265 | 223 |
| `backhaul` | 1,213; 8,474; 8,329 | 1,092; 8,285; 8,717 | 459 | 415 |

"After" also has the merged chains of conditions, which came in between and were not counted apart.

## What it costs
Up to half as many bits again are opened after the close. On paper, `standings` then sends for 2.2 s longer at 1 Gbit/s, and waits 7.7 s less. No real round was timed.

## Not built
- Narrow gates would gain too. But a sort's `Price` can allow fewer than three ANDs a bit there, and budgets rest on it.
- A long key pays a layer for each bit. Digits of several bits would cut that.
