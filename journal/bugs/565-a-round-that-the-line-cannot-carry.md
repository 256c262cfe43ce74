# Default quotas passed the check, and a round took twice its window (finding 265)

**How it showed.** An independent tester of [the mend of 171](471-a-round-that-overruns-its-window.md) had four carriers use up their default quotas under a rule with divisions, with 60 s windows on a line of 20 Mbit/s.
The result came 120 s after the close, where 44 s were forecast. On a faster line, seven cheap inputs that nobody used took a round from 35 s to 109. It costs only time.

**Causes.** The check spread the quotas evenly over all inputs, though a party may spend its own on the dearest. And it goes by the wait after the close, which leaves out the triples and two of the six peers. The line must carry those too, in every window.

**Mend of the first.** Each list is also priced without the other lists that its senders have, and the longest round counts. A round that spends on the dearest lists of several roles at once is not tried.

**Cost.** Such rules get lower default quotas, and the check makes one more forecast for each such list.

**Test.** `cheap_inputs_buy_no_quota_for_a_dear_one` in `cli`, which failed before. It goes by the forecast. In one rerun of the tester's case the round with cheap inputs took 35 s.

**The second at first stayed open.** To hold all the bytes of the largest round against the period was tried, and kept the tester's rule within its window by the forecast. It was undone, because it refuses a burst that is promised.
Under `market`, at 1000 Mbit/s and 600 s, it left the busiest shipper 40,480 bids of its 74,385. The largest round of today's default quotas there takes over 700 s to send, by the same forecast, so no smaller margin helps.
We guessed that a mend needs default quotas that differ within a role. [Another division between the roles](../1130-one-account-of-time.md) was enough for `the_line_carries_all_of_the_largest_round_within_a_window`. A round of many small auctions is still open.

**Small auctions, mended later.** We had taken this for a matter of 219,000 auctions. The forecast for the same quotas shows that it begins far sooner. No such round was timed.

| auctions | 2,000 | 5,000 | 50,000 | 220,000 | 400,000 | 1,000,000 |
| --- | --- | --- | --- | --- | --- | --- |
| the line, of 600 s | 571 | 627 | 642 | 661 | 727 | 828 |

The capacity allows 925,486 auctions, so quotas that bear any listing would refuse the promised burst by far. But bidders cannot make auctions: those are posted, which was priced, or listed, which was not.
So the cause was that the check ignored listings. `admin list` now refuses one with which a round could overrun, and every other check goes by the longest listing of a round that has not closed.

Default quotas leave time for 2,000 listed auctions. Otherwise the first ordinary listing could be refused, and if they followed the real listing, administrators would get other defaults as rounds go by.
Where the quotas are too high even without a listing, as `up` can make them, no listing is refused.

**Cost.** Where time is short, a long listing takes lower `--bids` first. Under `market` with Tidewater's parties that is so for 5,000 auctions.
The check prices the fewest auctions and the most. Between them the forecast is not quite monotone: 5,000 are 0.5% dearer than 10,000.

**Tests.** `the_line_carries_the_default_quotas_in_small_auctions_too` priced one round that nobody had listed. It now prices seven, that one included, and demands that each is carried or refused, and that 2,000 auctions are accepted.
`nothing_is_listed_of_more_auctions_than_the_quotas_leave_time_for` runs the command.
