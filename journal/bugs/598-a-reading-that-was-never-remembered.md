# An agent read all its sheets three times for every bid (finding 298)

## How it showed
An independent tester who attacked the mend of [finding 230](530-cheaters-that-withhold-other-answers.md) put an agent with 2,000 bids on a line of 4 Mbit/s, and had its party bid once from a second folder.
From 30 s before the close, a program withdrew 40 bids through the agent. Each took 3 to 8 s, 16 MB or more came down, and 33 of those bids won, with all seven operators up and honest. A restart of an agent with 10,000 bids did the like.

## The cause
That mend waited half a second for a reading of the party's own sheets, and then dropped it. The answers came down the line all the same, but nothing recorded them. Each bid of the agent began two such readings,
was signed *unread*, and began a third for its verdict.

## The mend
- A reading is a task of its own, which goes on and is recorded when nobody waits any more. Calls share it, unless the process has reserved anew since it began. The half second runs from its start, so it is paid once.
- A call that has joined a reading counts it only if no other process is known to have reserved since. If one has, it signs unread.
- Readings for verdicts take turns in each shard, and each serves all the sheets that asked before it began. So a verdict still rests on a reading that began after the signing.

## What it cost
A verdict may wait for the end of one reading before its own begins. Sheets that are signed unread still need a reading for their verdicts, beside the one that is recorded: that one leaves out the sheets that the folder has.

## The test
`bids_share_a_slow_reading_and_wait_for_it_once`, in the client's `withheld`, signs 20 bids while a reading cannot end. It counts the readings, and asks that no bid waits and that a later bid needs none.
It failed without the mend. `a_sheet_that_was_signed_unread_is_not_saved_below_a_version_that_a_caller_gave` now finds its sheet by its id, since the earlier sheet is taken back and listed too.

The tester's case was run again, once. The 40 withdrawals were all saved in 5.9 s, 2.9 MB came down, and none of those bids won. None won after the restart with 10,000 bids either.
