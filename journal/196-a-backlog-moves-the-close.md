# A backlog moves the close

## The problem
After [177](177-a-close-that-is-true.md), a worker that was three rounds behind with its clearing did not close, and went on giving receipts past the
close that the calendar showed. With round 0 held up for 130 s in the simulator, and rounds of 20 s, a shard was sealed 70.4 s after its told close.

## The options
Only the last was built. With it the same shard is sealed within 1 s of its told close.

- **Stop giving receipts, and seal later.** Until honest operators seal, two cheaters can put their friends' late bids into their own books.
- **Seal whatever the backlog.** Memory would grow without bound, and the log would no longer show which windows are stored.
- **Treat the wait as an outage.** Receipts stop at the told close, three reports move it, and the calendar shows the move. No message is added.

## What failed
We also treated the late results of the stage before as an outage. Kept seed 316178, a program of five stages, then missed its deadline.
We first blamed the second that a move is allowed for its way through the log, but taking that away was not enough. The log showed the cause: a move
puts every later window a least time after the one before, and so also the next round's first stage, which waits for no results. Each round thus
took one more least time, 3.7 s, to catch up. So a later stage still takes bids past its told close.
