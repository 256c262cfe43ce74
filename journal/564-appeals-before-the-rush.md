# Appeals were taken only in the rush (finding 264)

**How it showed.** An independent tester ran two `stingy` cheaters beside one dead operator. A bid 84 s before the close got no range, and nor did any in a round that is closed by hand. The bidder was told that nothing was sent.

**Cause.** Workers dropped an appeal until the rush was near, although they could have had a ruling.

**Mend, in part.** They take it at any time before the close. An *early* one does not count under A4, and is forgotten when the rush comes near, so it moves no close. A bidder that still waits repeats it.

**Tests.** `an_appeal_is_ruled_on_in_a_round_that_is_closed_by_hand` in `client` fails without the mend. Two in the intake's `appeals` check that an early appeal moves no close, and that it does once it is repeated in the rush.

**Cost.** Bidders can have workers sign grants for every open window, at an eighth of the rush's pace: 4 appeals a tick, and 84 open at once. Far from the close the ticks are slower, and so is a ruling.

**Still open.** If the cheaters grant the workers nothing either, there are only four grants until the seventh operator is back. Signing on four is unsafe (finding 187), and a round that is closed by hand has no close to move. To have `admin close` wait for open appeals was not tried.
`a_bid_in_a_round_that_is_closed_by_hand_needs_no_grant_of_the_cheaters` in `intake` is expected to fail.

**Two tests lost their bite.** `reserve_at_three`, in the client's tests, left its process running for long enough to appeal, and so every worker learnt the range that only three were meant to have.
The planted bugs `grants-left-behind` and `grants-unwatched` were then missed. That process now ends before it appeals.
An independent review found the old helper wrong and the new one as strict, but noted that it did not check its premise. It now asserts that just three operators have the range.
