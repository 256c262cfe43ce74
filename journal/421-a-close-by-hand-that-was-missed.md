# A late bid counted through an operator that missed a close by hand (finding 121)

**Mended for an operator that was down. Open for one that was cut off.**

## How it showed
A window had no clock. One honest operator was down when the administrators closed it, and two cheaters acked no seal, so the log showed none.
Five minutes later the operator came back and recovered. It signed the third sighting of a new sheet, which counted.

## The cause
A close by hand is not in the log, and a control node does not keep it through a restart. The operator learnt of it only from its peers' seals, which are repeated every three ticks. Recovery can end sooner.

## The mend
A report says whether its sender has closed. In a window that has no clock, recovery ends only once the worker has closed, or four peers have said that they have not.
So once three honest operators have closed, nobody honest who restarts takes a bid. Cheaters who lie that they have closed do no more than by being silent.

## The tests
`nor_can_they_through_operators_that_were_down_when_a_window_was_closed_by_hand`, in the intake, fails without the mend. `two_cheaters_cannot_keep_a_restarted_operator_from_taking_bids` shows the liars.

## What it cost
A report has one more field. While a window is closed at some operators only, so that fewer than five are open and up, a worker that restarts waits for the close.

## What is open
An operator that is cut off from its administrator and from its honest peers cannot know of the close, and two cheaters can use its sighting for as long as they hold up the seals.
`nor_through_one_that_was_cut_off_then` is expected to fail. To put the close into the log would not help, since that operator does not see the log either.
A window with a clock does not have this fault. To ask for five sightings in place of three would end it, but then no operator could give a receipt while three are silent. That was not tried.
