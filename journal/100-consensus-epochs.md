# A consensus epoch for each life of a control node

## The problem
An independent attack forked the log with two cheaters, in 10 seeds of 10. An honest operator loses touch with its control node and starts
another. The old one is only cut off. Later the cheaters show it new proposals but none of the old blocks. Simplex votes without holding a
block's ancestors, so it never learns that it was replaced, and the operator has two voters. With two two-faced cheaters, that makes two quorums.

Our rule had been the *fence* of [journal 43](43-coming-back-and-moving.md): a new process votes once its announcement is final. That shows
that no earlier process *has* voted beyond that view. It took for granted that none ever *will*.

## What we chose
The first block that holds a control node's valid announcement ends a consensus epoch. Every vote signs its epoch, and a process votes in
an epoch only if the ledger there names its nonce, or if it has waited out the grace period. The old process can sign all it likes in an
epoch that is over. Keys do not change, and Simplex is used as it is meant to be: one engine for each epoch.

A review of a prototype had listed five traps. Each is now a test in `crates/log/tests/simulated/epochs.rs`.

| trap | what the code does |
| --- | --- |
| Operators see different certificates, so "the block with the certificate" is not one block | `Final::cut` ends the epoch at the block that holds the announcement. Later blocks are kept as its proof, and their entries wait again |
| The last block may become final only through a child | Voters treat its children like any block |
| Simplex blocks a peer for a frame of another epoch | Frames name their epoch. Each epoch has its own journal, and laggards get the proof outside the engine |
| The log runs ahead of the ledger | `Log::vote` is for one epoch. The log never starts an engine by itself |
| One cheater could lead first in every epoch, and end it at once | Views count on |

## Who says where an epoch ends
The log must know before it can check the next certificate. We weighed three ways, and built only the last.

- The log hands each block to the ledger and waits for a verdict. Every delivery would then wait for the control node's task, which writes to disk.
- The log looks for bytes that resemble an announcement, as the prototype did. Then a forged or repeated one ends an epoch too.
- The ledger's rule for announcements is a small type of its own, `Succession`, and the log and the offline verifier each keep one.
  The log now depends on `protocol`, and its entries are no longer quite opaque.

A test holds `Succession` against the whole ledger on random announcements. If they ever disagreed, the control node would ask to vote in an
epoch that the log is not in, and so would not vote. An epoch is named by the view of the block before it, so there is no counter to keep.

## What the prototype had missed
- **A proof that fits in no frame.** A laggard then gets only the last block, and asks for each parent by view. But the next epoch uses those
  views again, so peers looked in the wrong place. A request now says where the asker's log ends, and the peer looks there.
- **A proof that nobody can complete.** A laggard may hold a certificate for a block past the end, whose parents nobody kept. It now always
  takes a proof that is lower than those it has.
- **Frames that come too early.** Operators start an epoch a few flushes apart, and the slowest would lose its first proposal. Each peer's
  last 32 frames are kept for the next engine.
- **Grace beside a successor.** A process that votes by grace could see another process take the very life that it had announced itself,
  and go on. The disk now keeps the nonces that it has announced, and any other one ends the grace.

In the simulator, with flushes of up to 2 ms, an engine starts 4 to 7 ms after its epoch has begun.

## Do the tests see the traps?
We put each of the five mistakes in, and the old way of asking for a parent, and each made at least one test fail.
Taking out the check of a certificate's epoch in `Rules::check` fails none: a certificate of another epoch then names the wrong view,
and is refused for that. The check stays, since safety should not rest on that arithmetic.

## A wrong guess
Two of the new tests hung, and we suspected the new code. They had assumed that a new cluster's first block is in view 1. It need not be:
a leader that starts a moment late looks like a follower, and is passed over.
