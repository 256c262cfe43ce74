# The told close went by the middle clock, and the real one by the third fastest

**Found** by an independent test of the core, with wrong clocks.

**How it showed.** Three operators were 0.95 s fast and four 0.95 s slow, as the manual allows. Some agents told a close that was 1.9 s late, and their bids 1.2 s before it were refused.

**Cause.** A window closes once three operators have closed it. The client took the middle of the first five answers, which can be the fifth fastest of seven.

**Mend.** It waits up to 250 ms more for the other operators that it can reach, and takes the third fastest. One that is silent counts as faster, if the answer that then comes third is at most 2 s further ahead.
Three clocks that are far ahead close nothing by themselves, so it goes at most 5 s beyond the fourth.

**Cost.** While an operator is silent, two cheaters can have the close told up to 2 s early. Asking for the open round takes as long as the slowest operator does, by up to 250 ms more.

**Tests.** `the_close_goes_by_the_third_fastest_clock_whichever_two_are_silent` and its neighbours, in `client`. `clocks-within-a-second.py` runs agents.
