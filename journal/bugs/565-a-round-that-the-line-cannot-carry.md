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
