# Foreseeing a round with groups

[Rules that allot in passes](875-rules-that-allot-in-passes.md) left three things. All figures here are counts from plaintext runs for 60 ms and 1 Gbit/s, with 2,000 auctions,
400,000 bids and 40 carriers unless stated. **No real round was timed.**

## A first window's triples

The pool wanted a quarter more than the bids so far would use. For `freight` that is 568M at 70% of the bids, about what the measured run had ready. Half of the bids come
in the last twentieth of a window, which in 30 s leaves no time to make the rest. Later windows start from what the last one took.

Millions of products that would be lacking, template by template, after a look at the first 24% or 25% of the bids:

| what is prepared | `freight`, of 655 | `fleet`, of 363 |
| --- | --- | --- |
| the usage so far, and a quarter | 532 | 232 |
| that usage, scaled to all the bids | 319 | 60 |
| `estimate` (from eight auctions) for five times the bids | 348 | 142 |
| dry runs with twice the bids, borrowed from other auctions | 382 | 142 |
| with four times | 81 | 52 |
| **with five times** | **11** | **70** |

Scaling fails since larger heats take other templates. Five is also the burst that later windows prepare for. It makes 705M and 455M as spare, and what is left
goes to the next window. It costs a second dry run at each review of a first window, until the rush, and is left out if its footprint would not fit.

## The estimate

Exchanges were scaled by the ratio of two `Price`s. That counts the deeper gadgets of more lanes, which the sample's cheaper exchange has already chosen. And eight slots
spread 200 made-up bids over a hundred bidders.

| exchanges | counted | before | only longer lists count, and slots add no bidders | auctions of one size | as many as is affordable |
| --- | --- | --- | --- | --- | --- |
| `freight` | 110 | 325 | 178 | 167 | 107 |
| `freight`, 40 bids | 99 | 192 | 116 | 116 | 106 |
| `freight`, 200 carriers | 189 | 324 | 178 | | 107 |
| `fleet`, before the change below | 126 | 171 | | 147 | 135 |
| `volume_rebate`, 500 auctions | 168 | 412 | | 317 | 237 |
| `packages`, 500 auctions | 56 | 70 | | 68 | 45 |
| `shipper_budget`, 500 auctions | 113 | 191 | | 189 | 285 |

The estimate knows neither how many parties bid nor how many groups there are. So it is now too low for 200 carriers, and it got worse for `shipper_budget`, whose
made-up auctions all have one shipper where the count had 40. For `freight` it gives 832M products for 648M.

## One heat for `fleet`

The guess was that products are priced too high. In fact the last stage was charged a layer and 33 bits for keeping the winner's price, which `fleet` never reads.
Priced by what is read, it takes one heat: **105 exchanges for 126**, 475M products for 363M, and 255M opened bits for 185M. On paper that saves 0.63 s of hops, and adds
0.28 s of sending to four peers or 0.42 s to six. `freight` is unchanged, and `fleet`'s estimate stays at 135.

## An independent check of rankings

It found no wrong answer. New tests reopen filtered rows, and run merges in the turns of a loop. A planted bug in either half of the check, keys or lists, is caught.
The test of sharing counts 39 ranked programs of 48, and 4 with rankings turned off, so it does assert something. But it had stopped asserting that any series is sooner:
20 are, where it once demanded 32. It now demands 16.
