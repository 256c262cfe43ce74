# Appeals were taken only in the rush (finding 264)

**How it showed.** An independent tester ran two `stingy` cheaters beside one dead operator. A bid 84 s before the close got no range, and nor did any in a round that is closed by hand. The bidder was told that nothing was sent.

**Cause.** Workers dropped an appeal until the rush was near, although they could have had a ruling.

**Mend, in part.** They take it at any time before the close. An *early* one does not count under A4, and is forgotten when the rush comes near, so it moves no close. A bidder that still waits repeats it.

**Tests.** `an_appeal_is_ruled_on_in_a_round_that_is_closed_by_hand` in `client` fails without the mend. Two in the intake's `appeals` check that an early appeal moves no close, and that it does once it is repeated in the rush.

**Cost.** Bidders can have workers sign grants for every open window, at an eighth of the rush's pace: 4 appeals a tick, and 84 open at once. Far from the close the ticks are slower, and so is a ruling.

**Still open.** If the cheaters grant the workers nothing either, there are only four grants until the seventh operator is back. Signing on four is unsafe (finding 187), and a round that is closed by hand has no close to move.
`a_bid_in_a_round_that_is_closed_by_hand_needs_no_grant_of_the_cheaters` in `intake` is expected to fail.

**Why it stays open.** Before a rush this costs only time: a bidder that goes on waiting has its range in the rush, or the close moves. For a round that is closed by hand, a developer looked for a mend twice more.

- *To give the bidder its range some other way* gains nothing. No sheet is sighted there without a [roll call](421-a-close-by-hand-that-was-missed.md) of five, and the same cheaters can leave that unanswered. Nor could any rule do with four.
  Swap the roles: two of the four are the cheaters, and the silent three are honest, cut off, and closed long ago. Each honest operator sees what an honest one could see here, so the sheet would count there too, and it is late. That was finding 121.
- *To put off a close by hand while an appeal is open* was staged in the intake's tests, with the four honest workers never obeying at all. The operator that comes back has no appeal, so it closes. With the cheaters that makes three seals, which close
  the rest, and in any case leaves too few for a roll call. `neither_a_range_nor_a_wait_for_appeals_would_get_that_bid_in` shows both.

What is left is that no operator obeys `admin close` until its peers agree that no appeal is open, and that all then stay open for a while. That is a close that moves, in a round without one, and was not built. Two cheaters and their bidder could then bid
after every administrator had closed, whenever one operator is slow. The bid that is kept out now was never signed, its bidder is told so, and only four sound operators are up.

**Two tests lost their bite.** `reserve_at_three`, in the client's tests, left its process running for long enough to appeal, and so every worker learnt the range that only three were meant to have.
The planted bugs `grants-left-behind` and `grants-unwatched` were then missed. That process now ends before it appeals.
An independent review found the old helper wrong and the new one as strict, but noted that it did not check its premise. It now asserts that just three operators have the range.
