# Time is shared by the clock

## The problem
An independent attack stopped the exchange twice with one cheater, and broke no limit of ours either time.

- It filled its blocks with unsigned motions. The ledger judged each before it looked at the signatures, at a lookup for each of 2,000
  auctions. A control node took deliveries before anything else, so it never heard its own workers, and no honest seal reached the log.
- It listed 65,536 sheets that did not exist. Once an honest worker had kept one late sheet, it looked all of them up after every note.
  The cheater's small notes then filled the queue that all peers shared, and a round stood still for 100 s.

We had limits on bytes and on messages a second. Each was a guess at what a message costs, and in both cases the guess was wrong by
orders of magnitude. To mend the two cases would have left every other guess standing.

## What we considered
| option | what came of it |
| --- | --- |
| Better prices for each message | Not built. It is the same guess again, and the next change to any handler can make it wrong |
| Senders take turns, a message each | In a unit test, 100 cheap messages beside a flood of 8 ms ones took 805 ms. It is kept as a planted bug |
| Senders take turns by the time that their messages took (start-time fair queueing) | The same 100 take under 14 ms. It needs no prices |
| Drop a peer's frames once it has used its time | Not built. A busy machine would then lose honest votes, and a lost vote costs a pulse. Making the peer wait loses nothing |

## What we chose
`host::FairQueue` charges a sender from when its message is handed out until the reader asks for the next. Every mesh's inbox is one,
and so is each window's intake, where bidders and peers used to share one bounded channel. Nothing waits for a desk any more. A turn is
charged 10 ms at most, since the process may be paused in an honest peer's. After each delivery of the log, a control node serves its
callers for as long as the delivery took.

The two cases are mended as well. A motion's signatures come first. Other entries are still judged first, since that costs less than one
signature and most failures are honest repeats. After a message, only the next sheet that each book lacks is looked for among the late ones.

Looking for siblings, we found by reading that a forged hold or a forged published window was verified as often as it was sent, and that one
frame could hold thousands of copies of a true certificate, each verified in turn. All three now stop at the first.

## A wrong guess: a fair share is enough
We thought that a flood could have all the time that nobody else wanted. But each vote passes through several tasks, and on one core each
of them waits behind the flood's next large frame. The table has the wait from the close to the publication in
[the simulator](153-the-simulator-charges-for-work.md), with two cheaters, for the three kinds with the largest frames.

| | 1 ms a hop | 30 ms a hop |
| --- | --- | --- |
| a kind of flood that costs next to nothing | 0.05 s | 0.96 s |
| fair shares only | 0.41, 0.64, 0.82 s | 1.73, 1.65, 1.80 s, and in a later run over 2 s |
| and a cap of an eighth for each peer | 0.06, 0.09, 0.13 s | 1.18, 1.13, 1.33 s |

So a control node also caps each peer. Workers do not: an honest peer's vectors may rightly take most of a loop's time.

The dearest kind that is left took 0.91 s and 1.62 s. It includes a flood of Simplex's own frames, which are handled in Simplex's
tasks and so escape the cap. The simulator charges a signature for each of them, which may be too much for a repeat.

## On real processes
Seven rounds of 200 auctions, 60 ms apart, on a debug build and a busy machine, before the cap: the longest wait for a result was 1.06 s
without cheaters and 1.62 s with two. The operators' processor time, the cheaters' own included, went from 77 s to 231 s.
The benchmark's `60ms-7-rounds` and `60ms-7-rounds-overload` measure it properly.

The attack's own cheater, rebuilt on the mended code, no longer held up a round with either flood.
