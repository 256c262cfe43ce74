# Withdrawals need no more time than bids

## The problem

After a flood, [3120](3120-withdrawals-at-the-close.md) could still lose a withdrawal in three ways.

1. Each operator held a process's latest two parting sheets. If they closed far apart, no three held the same, and all that waited was lost. A pause of 250 ms between the sheets was all that guarded against this.
2. A withdrawal reached a parting sheet only after a refusal and that pause. The independent check saw nine refused within 0.4 s of a close by hand, all of which had come in time.
3. Only 64 rows could withdraw slots in which no bid was known.

## Operators that close far apart

| option | against it |
| --- | --- |
| A sheet for each bid that was placed, and no merging | Simplest by far. But a party seal lists 16,384 sheets, so a large party would be refused outright |
| Remember every parting sheet's stamp, and sight them all at the close | An operator can book only a sheet that it still has. The one that all have read may be in one honest book, which five seals can leave out |
| Sign the next once five have said that they hold the last | Three honest holders are not enough. Two slow operators and a cheater deny the sheet before the holders' sightings meet. The model shows that |
| **Sight a sheet while it is held, keep the latest sighted one, and sign the next once five have said so** | Chosen. It takes two more hops for each sheet, and no timer |

Workers ask each other for those sightings at a tick, so a party that floods parting sheets makes them sign no more often.
The model `parting_sheets` has five honest operators, two cheaters and four sheets. It finds a loss without any one of seven safeguards. It leaves out restarts, since a held sheet is not saved.

Two more holes were found by reading. A parting sheet left out the rows of a merged sheet that was still on its way, and one that was too long was never shortened. Neither has a test of its own.

## The last round trips

The extra hops made the second case worse, and no design in which the bidder must react can end it. So the worker keeps the refused sheet itself: each key's latest 64, which it takes at the close.
A bidder repeats all that has no receipt, so a worker remembers which sheets it has held. Otherwise a repeat of an old one would push out a new one.

Those sheets may together have 4,096 rows beyond the party's bids, which widens the third case 64 times. A key can now make a worker hold 112 sheets that the capacity does not pay for, where it was 48.
The 64 new ones have no more rows than one sheet of last resort and 96 KiB. Nothing was timed.

## What is left

A worker's memory is finite and a party's requests are not, so some limit is certain. Both of these take a flood, and the party is told.

- Over 64 requests of one key in the time that a parting sheet takes. That is about five round trips and two ticks.
- Over 4,096 empty slots, with an unsaved bid of another device in one of them. To cover any set of slots takes a bit for each, and a hash of the set would let the party choose after the close whether to reveal it. `so_does_one_of_five_thousand` is expected to fail.

A window whose close moves takes parting sheets at each close, and a book has room for 16 of a key. A held sheet is in memory only, so after a restart it depends on its bidder's repeat.

## Tests

These failed with their part of the mend switched off: `a_parting_sheet_that_five_have_held_counts_whatever_comes_after_it` and `the_latest_withdrawals_without_room_are_taken_at_the_close` (intake),
and `a_withdrawal_without_room_needs_no_more_time_than_a_bid` and `a_withdrawal_of_a_thousand_empty_slots_reaches_a_hidden_bid` (client).
The two tests on a slow line pass either way. Among seven operators with random delays, three share a sheet by chance.
