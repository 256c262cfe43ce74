# One account of a round's time

## The problem
The pool was cut for the line, and for a forecast that is 40% low. Quotas were cut for neither ([171](bugs/471-a-round-that-overruns-its-window.md), [265](bugs/565-a-round-that-the-line-cannot-carry.md)).
Both mends had been undone, since they refused Tidewater's burst under `market`: 74,385 bids of the busiest of 600 shippers, and 155,694 of the busiest of 40 carriers.

Nobody had priced the least even quotas that serve this burst. They take 519 s of 600, by the stricter account. So the time was there, and the cut gave it to the wrong role:
it made the roles' totals equal, which left each carrier all its 400,000.

## Options
All figures are forecasts for `market`, at 60 ms, 1000 Mbit/s and 600 s. No such round was timed.

| account, and a quota's fall with its role's size | a carrier | a shipper | the round |
| --- | --- | --- | --- |
| the wait and 30%, in proportion (before) | 400,000 | 92,194 | 565 s, but 729 s on the line |
| the wait over 0.6, in proportion | 400,000 | 67,209 | 576 s |
| that and the line, by the square root | 303,900 | 72,936 | 574 s |
| **the same, by the cube root** | 211,927 | 79,473 | 574 s |

A round now takes the longest of its largest auction, its wait over 0.6, and its line. Quotas, the pool, periods and networks all go by that, and the pool's own reckoning is gone.
The cube root was chosen because it serves the promised burst. It is a default, and no law of markets.

## What it costs
Where time is short, small roles get less than before, and some chosen quotas or periods that passed are refused. `explain` warns from 60% of a window on, and not from 77%.

## What stays open, and why
- **265, for many small auctions.** Quotas are priced in the largest auctions. Spread over 219,000 auctions of 256 bids, the same quotas take the line for 661 s. The burst's least quotas take 599 s that way, which no default in steps of a tenth can hit.
  The administrators would have to list those auctions. `the_line_carries_the_default_quotas_in_small_auctions_too` is expected to fail.
- **171, side by side.** Thought through, and not built. If admissions spent the schedule's serial, one order of the two changes would be refused, but not the other, nor two admissions.
  One serial for all would let only one admission wait for approval at a time, where eight can now, and a registrar's would still pass it by. The ledger needs a price in time, which is a change of format.
- **161.** We tried the default quotas for a trial's true disk, of 8 GiB for each worker. Tidewater under `lane` is then refused: it has room for 143,441 bids and 1,444 sheets. The price of the disk must come nearer to what a round takes first.
- **164.** Not tried again. Its tests demand that two operators sit out, and then [one reboot stops the deployment](bugs/505-one-reboot-beside-two-outvoted-operators.md). A worker that gives reports on a shard that it does not serve changes recovery, and needs a model first.
- **172.** Not tried. Its test demands that the move is enacted and that the open rounds are within their time. Only dropping slots that may hold saved bids gives both.
