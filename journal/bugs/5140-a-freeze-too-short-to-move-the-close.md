# A freeze that is too short to move the close can cost a bid of the last moment

**Open.** Two tests of the worker found it, once the simulator's paused processes timed no arrivals ([5130](../5130-five-must-receive-in-the-last-second.md)).

**How it shows.** All workers stand still from 150 ms before the close until 150 ms after it. A carrier's sheet comes 100 ms before the close, and another on the same link just after it. Both are late.

**Cause.** The kernel tells only when a link's latest data came, and a frozen process looks at no link in between. Real hosts did this at f4d25702 too, as the host's own test showed. The two tests passed only because the simulator knew more than a host can.
A freeze of 0.7 s moves the close, so a sheet that left a second before it is safe. That is all that P22 promises.

**What was tried.** Nothing but that move. To move the close for any freeze would let ordinary jitter reopen rounds, and to admit the sheet on a doubt would give cheaters a last look.

**Tests.** `nor_by_workers_that_stand_still_over_the_close_which_take_no_later_one` and `nor_on_links_that_have_been_silent_until_then` keep their timing, and are expected to fail. They still require that the later sheet is late.
`nor_by_workers_that_stand_still_over_the_close` shows that the timely sheet counts if nothing follows it.
