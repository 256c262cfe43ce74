# A backlog moves the close

## The problem
After [177](177-a-close-that-is-true.md), a worker that was three rounds behind with its clearing did not close, and went on giving receipts past the
close that the calendar showed. With round 0 held up for 130 s in the simulator, and rounds of 20 s, a shard was sealed 70.4 s after its told close.

## The options
Only the last was built. With it the same shard is sealed within 1 s of its told close.

- **Stop giving receipts, and seal later.** Until honest operators seal, two cheaters can put their friends' late bids into their own books.
- **Seal whatever the backlog.** Memory would grow without bound, and the log would no longer show which windows are stored.
- **Treat the wait as an outage.** Receipts stop at the told close, three reports move it, and the calendar shows the move. No message is added.

## Late results of the stage before
A later stage had the same defect: it took bids until a least time after the results of the stage before, whatever the calendar showed.

At first we treated that wait as an outage too. Kept seed 316178, a program of five stages that falls five rounds behind, then missed its deadline by 11 s.
We first blamed the second that a move is allowed for its way through the log, but taking that away was not enough. The log showed the cause: a move
puts every later window a least time after the one before, and so also the next round's first stage, which waits for no results. Each round thus
took one more least time, 3.7 s, to catch up. We saw three ways out, and built only the last.

- **Let a move for late results put off no other window.** The next round would seal at its old close, and the log takes those seals only in turn.
  Each further move would void them, so a cheater could add to its book long after the close that bidders were told.
- **Never give a least time to a round's first stage after a move of a later stage.** This needs no new field, but a real outage in a last stage would
  then close the next round at the same moment, which breaks a promise.
- **Have each report name its cause.** A move counts as one for late results only if all three reports say so, and an honest operator says so only if it was in
  touch all through the rush. Hiding an outage is therefore as hard as denying it. Such a move still puts off every later window, but adds no least time for a first stage.

Seed 316178 now ends after 442 s of virtual time, against 439 s when the wait was not announced. It has only a few seconds to spare either way.
