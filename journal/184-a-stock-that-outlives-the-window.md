# A stock that outlives the window

## The problem
Blocks of prepared products were named by window, so whatever a window did not use was thrown away. Even [with one price](183-one-price-for-a-product.md), a
round of `lane` made 396 million products to use 156 million, because nobody knows beforehand which templates the real lists will take. And being ready for
a burst would have meant making, and throwing away, five rounds' worth every ten minutes.

The mend is to let the next window go on where this one stopped. The danger is plain: a window that starts one group too early puts a used mask on new bids,
and two cheaters read the difference. No result changes, so nobody would notice.

## Who says where a window starts
| option | |
| --- | --- |
| Under the window's head, as a prototype did | Positions depend on the circuits. A window may be [computed under two sets of them](161-a-window-that-is-computed-twice.md), and must have one head |
| Beside the head, under three signatures, in the record | The first design. Every window must then wait for its predecessor's results, no record may be stored without positions, adoption must fetch them, and a change of circuits needs a second way of naming blocks |
| In the seals | It follows from the log, and a window without positions can just start afresh. But they are a kilobyte, each seal travels with four holds that repeat it, and all that is on the way from the close to the result |
| **A log entry of its own, long before the close** | Chosen |

A worker that has computed a window submits a `Continuation` once the results are published: the stock's name, and how many groups each stream has taken of
each template. If three equal ones are in the log before the next window is agreed, that window goes on from there. **If not, it founds a new stock, named
after itself.** That default is what makes the rest small. Not knowing the positions is never an error and never a wait, and it is the only way to start at zero.
The first window, new seeds, new circuits, a backlog and a crash of everyone before they voted are all that one case.

A block's name did not even change. Its `shard` used to mean the window that uses it, and now means the window that founded its stock.

## Why no mask serves twice
A mask is named by (founder, epoch, serial, stream, template, position). Fix a shard and a serial.

1. *A window has one start.* It is a function of the ledger, which takes no continuation for a window that is agreed. No share is sent before that. A worker
   that has forgotten the window gets no start at all, and not the default.
2. *A window has one end.* What it takes follows from its start, its agreed bids and the serial's circuits. An honest worker votes only when all its streams have
   finished, and the vote names the serial. Under another serial it is ignored.
3. *A start is the true end of the window before, or the zero of a stock with the window's own name.* One of three voters is honest, and an honest vote is only
   ever for the next window.
4. So the windows of a stock are its founder and an unbroken run of successors, each starting where the last ended. Their ranges do not overlap. Within a window a
   stream's cursor only moves on, as before.

The blocks that a worker holds play no part in this. They are a cache of what the seeds determine. Vectors sign their window's start, so in a simulation two
honest operators who differed on it would show.

## The blocks themselves
The prototype kept one long-lived pool beside the windows. Then everything that had lived ten minutes would live a day: a peer's credit for resends, the
back-off from the fast path, the seeds, and a list of old blocks that needs a rule for when a laggard can no longer want one.

So each window keeps a pool of its own, as before, and starts with a copy of its predecessor's finished blocks. The bytes are shared, and the old window serves
its laggards for as long as it did. What is copied is public: corrections, and what we sent. If the new window has no memory for what we sent, it forgets that, and makes it
again for a peer that asks. A frame names its stock's founder, since a worker may have begun a new stock just before the log confirmed the old.

[Journal 185](185-how-much-to-keep-in-stock.md) has the level, and the measurements.

## What checks it
The simulator's ledger of masks sees every use. With three cheaters voting for zero it reports a mask on two values, and with two it does not. A start that is one group too low shows
too. The planted bug `positions-from-zero` leaves a window's own use out of its vote, and five of the six staged tests of the stock then find masks on two values.
