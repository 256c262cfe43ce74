# No round is too large

## The problem

An independent attack showed two things. Six carriers that filled their slots of `market` in 2,000 auctions, within their
quotas, took a worker past the memory that it was given. It was killed, restarted into the same round, and was killed
again, for ever. And a quota did not count memory: sheets of one bid took seven times what they were charged.

There was also the abort of [journal 92](92-when-a-bidder-sets-the-size.md), which named nobody. Two tests now ask for the
result in its place: 4,100 bids that are each compared with all the others, and a loop of a million turns. Both failed.

## What a sheet takes

The largest operator's peak, with `run --cold` on a busy shared machine:

| workload | bids | peak | for each further bid |
| --- | --- | --- | --- |
| `lane`, one bid a sheet | 53,553 and 207,811 | 271 and 570 MiB | 2,030 bytes |
| `market`, in sheets | 205,995 and 1,026,399 | 706 and 1,551 MiB | 1,080 bytes |

The second includes batches, which stop growing at about that size. What does not stop is the record of what was sent,
three bits for each of `market`'s 940 ANDs a bid. So a sheet now counts 1,536 bytes, and a bid 512 and eight times its
fields. At five times Tidewater's load the busiest carrier has 262,000 bids. One to a sheet, that is 525 MiB under `lane`,
and so the default quota is 640 MiB.

## Quotas that add up to too much

640 such quotas are 400 GiB. We could not refuse that at admission and still have Tidewater fit the defaults. So each
operator states its memory, and shares it as a switch shares its buffers: no party may have more than is left free, and a
quarter is set aside in equal parts. A plain cap on the total would have let the first cheaters take all of it.

Keeping sheets on disk would lift this limit. It was not tried: the intake, the table and the record all read them in place.

## The largest auction

Journal 92 rejected a bound before running, as it "would refuse auctions that can run". That is so if it is applied to an
auction. Applied at admission it refuses only slots, before anyone has a receipt.

Extrapolating from dry runs was rejected on paper, since a bidder picks the values that a range follows. `engine::footprint`
interprets the program on bounds instead. It keeps the total rows of each level of lists beside the longest list, so that
grouping by sender stays linear. Of the 26 examples it finds two quadratic, `netting` and `best_and_final`. The others take
at most 1,304 bytes a bid. The same bound weighs auctions when they are dealt into batches, so halving a batch and trying
again is gone, and with it the care about random values that were drawn twice.

## In parts

How a round is cut picks the masks, so it cannot follow one operator's memory. What can: how many sheets are turned into
shares before the close, how many triples are made ahead, and how many streams run at once. Streams start in order, so
operators that run fewer still meet.

## When it still does not fit

A worker that is killed cannot note why. So one that comes back to an agreed window notes each attempt on its disk. After
one it uses as little as it can, and after three it pauses, for longer each time.

We had hoped that the frugal attempt would clear the attack's three million bids within the 400 MiB at which its script
kills a worker. It does not, nor within 600: one batch of `market` and the record of what was sent are too large. An
ordinary round of `market` does not fit there either. What changed is the loop: 171 kills in 41 s before, and 34 in 91 s
after, ever further apart.

Two more runs of that script, on real processes:

| run | kills | outcome |
| --- | --- | --- |
| The operators state 700 MiB, and a worker is killed above that | 0 | The flood is cut short. The round is published, at a peak of 533 MiB |
| They state nothing. A worker is killed above 400 MiB, until memory is added after 30 s | 21 | The round is published 17 s later |
