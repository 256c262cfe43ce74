# A new process believed an old close (finding 134)

**How it showed.** The administrators brought a close forward from an hour to five minutes. One honest gateway was behind, and two cheaters sided with it. Those three were among the first five
to answer a process that had just started, and `Client::calendar` gave it the hour. A command such as `bidder auctions` prints that and ends.

**Cause.** Three equal calendars show that one was true once. [The rule against going back](355-no-old-close-comes-back.md) needs a later one to compare with, which a new process lacks.

**Mend.** A process believes its first calendar only once five operators have shown no more moves than it has. While five are in touch with the log, three of those are honest, and one of them is among any five.
Cheaters that claim more moves only make it wait for five honest answers.

**Test.** `nor_does_a_new_process_believe_those_three`, in `crates/client/tests/bidder/stale_calendar.rs`, fails without the mend.

**Cost.** If the first five answers differ, a new process waits for the others, or for those that are behind to catch up.

It was found by a developer, while following the leads of an earlier independent attack.
