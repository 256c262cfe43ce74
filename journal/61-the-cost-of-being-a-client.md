# The cost of being a client

All figures here are from one 32-core machine that was busy with other work (load average 50 to 110). Counts and bytes
can be trusted. Times show a direction at best.

## Seven copies of the results

Asking all seven operators for results means that a dead or slow one costs nothing, and for `lane` a busy carrier's
excerpt is tens of kilobytes. We guessed that this would do for every rule. It did not: `tender` publishes every opened
commitment, some kilobytes an auction, and each carrier is in most auctions. An operator sent 1,346 MiB in a round with
no secret arithmetic at all. The client made it worse by repeating its question while the answer was on its way.

Considered: asking only five operators (saves two sevenths), and letting a bidder prune the parts of a result that it does
not need (a change to what is certified). Built: above 64 KiB an operator sends only the excerpt's table of contents.
Three of those still show that nothing is left out. The bidder fetches the whole from one of the first three, chosen at
random so that the quickest operator does not get everybody, and asks another after 750 ms. `tender` fell to 448 MiB,
which includes serving the public record, and peak memory from 2,300 to 1,188 MiB. `lane` stays under the limit and never
pays the extra round trip. A liar can cost a large excerpt 750 ms.

Pruning is still worth doing: most of what is left is openings that only an auditor reads.

## Resending into a queue

A sheet is sent again after 2 s without a receipt, then 4, then 8. With `market` at full speed on the overloaded machine,
receipts took longer than that, and the history showed 1,281,148 copies resent beside 804,755 first copies. The links are
TCP: nothing had been lost, and every copy made the queue longer.

Now the timer skips an operator that has answered within two seconds and has not yet answered any *later* sheet of this
bidder. One that has overtaken the sheet, or fallen silent, gets it again.

## The closing rush

With `--window 10` half of all sheets come in half a second, and bids missed the close. The history has the time of each
step, and put much of the wait before the sheet had even left: from due to signed, p99 was 88 and 96 ms in two runs. Each
party made its sheets one after another, and the busiest carrier has about a sixth of all bids.

Two changes, made and measured together:

- A bidder's own program and the encoding now run outside its lock, and the player gives each moment a task of its own.
- A bidder syncs at most once in 8 ms, and all that one sync releases goes in one frame. A sheet that comes alone does not wait.

| runs, alternating | due to signed, p99 | five receipts, median | p99 | bids that missed the close |
| --- | --- | --- | --- | --- |
| before | 88, 96 ms | 22, 26 ms | 278, 251 ms | 13,048 and 0 |
| after | 18, 4 ms | 13, 12 ms | 48, 25 ms | 0 and 0 |

We had expected the spacing to save CPU as well. These runs do not show that: 47 and 47 CPU-seconds for the whole machine
before, 44 and 54 after.

Receipts are verified one by one and only while a sheet lacks its five. A profile put signatures at under a tenth of the
player's time and the kernel at half, so checking them in batches was not built.
