# The last words of the dead

Two changes to the close were written apart: a close now moves for [a backlog or late results](196-a-backlog-moves-the-close.md), and witnesses give up
when [their reports are at odds](210-a-reader-from-outside.md). An independent attack took them together, and found two bugs with one cause. An operator keeps
each peer's last heartbeat for good, and both changes read that of a dead peer as if it were news. Each bug takes two cheaters and one honest operator that
has crashed or is cut off. Neither loses or leaks a bid, but both take from bidders the time that the threat model promises them.

## A denial from before the rush

Before the rush, every honest heartbeat says that there has been no outage. A denial counted if it was sent since we had been in touch again, which was enough while
every outage began with losing touch. But an operator that waits for late results stays in touch. So the last heartbeat of a peer that had died before the rush
stood as its denial, and two cheaters made it three. In `intake`'s test `late_readiness`, the honest operators then sealed without a move as soon as the results came.

| option | |
| --- | --- |
| Count a denial only if the sender's clock has reached the rush | A peer whose clock is far behind would give no answer, and the others may need it for a quorum |
| Forget a peer that has been silent for 2 s | A true denial would be lost with its sender, and the bug would remain for results that come within those 2 s |
| **Count a denial only if it was sent since we have been both ready and in touch** | Chosen. An operator that is not ready keeps the old rule, since it seals only after three peers anyway |

## A report that grows old

A living witness renews its proposal with each heartbeat, and a dead one does not. Let one honest operator report and die, and a second report over 5 s later. With
our own report and two wild ones from the cheaters, a quorum had had its say and there was no move. So the witness gave up after three least times, although every honest clock was right
and two honest peers had yet to report. Reports are now at odds only among peers that we have heard within 2 s. Five honest operators that can talk always meet that, so the wait still ends.

## A false alarm of the mask ledger

With these mends, seed 2 of the test that garbles frames within one operator reported that 4 masks had covered two values. The cheater's control node had changed one byte of the seeds that
it gave its own worker. That worker's shares then lay on no polynomial with the others', and the ledger took this for a second value. The mends only reshuffled the run, as any
change to the worker's sources does, since their hash is in the frames. The ledger now leaves out a cheater's shares once it has garbled its own seeds, and compares the other six as before.

## What held

These were read with an attack in mind, and not run beyond their own tests.

- **Causes that differ.** They set honest proposals apart by the time that a move is allowed, but only until the close. The move then counts as one for an outage, which gives more time.
- **The window's driver.** Nothing cuts short the sync of a note or of the record, and each arm of its loop consumes what woke it. It checks all waiting votes before it yields, so it
  relies on the allowance that bounds each peer's notes.
- **The fetcher.** Every lap ends with a pause or with a wait for offers, so a cheater cannot make it spin.
- **The room of [journal 204](204-room-that-came-with-each-link.md).** It is kept by operator, and a new link brings none.
