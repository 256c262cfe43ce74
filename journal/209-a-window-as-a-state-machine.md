# A window as a state machine

## The problem

A worker's window was three racing futures and three spawned tasks, which met in six shared cells (`handover`, `stall`, `votes`, `attestation`, `publication` and `progress`).
Its state was wherever each of them happened to be waiting, and a path that had nothing more to do waited for ever. No model could drive that. The bug of
[journal 182](182-published-is-not-stored.md), which took "published" for "stored", lay next to it and was found by reading.

## What it is now

`shard::lifecycle` is one type with events in and effects out. It decides when to compute and under which circuits, why it cannot, when to vote, report, announce, fetch, store and retire.
`shard::window` carries the effects out. Messages, records, syncs and the lengths of timers are as they were. These choices were made by argument, and none was measured.

| question | chosen | rejected |
| --- | --- | --- |
| How do events reach it? | The caller takes a lock and applies the event. The clearing reads the agreed set from the same place. | A queue to the driver. A flood of votes could fill it, and the agreed set would pass through one more task on its way to the clearing. |
| Who checks a vote's signature? | The driver, as an effect, after all other effects. Only each peer's latest vote waits. | The machine itself, which would check under the lock, in the task that sorts every peer's notes. |
| Where does the clearing run? | Within the driver's task, as before. | In a task of its own. That stops a little after it is told to, and could put a computation of the old circuits back. |
| How does it hold the results and the record? | As type parameters, which it passes on in its effects. | In the driver, which would need an `Option` and a case that cannot happen for each. |

Three small things differ. A certificate is now of the first five good votes, where it was of the five lowest signers among those that had arrived. A worker counts as recovered
in a window as soon as the record is synced, without waiting to delete its notes of attempts. A note that is being synced when the record arrives is finished, and not cut short.

The wake-ups for the close, the sheets, the computation and its leftovers stay outside the machine. `Intake` decides the close, and the others are data.

## The search

`verify/models/tests/window.rs` drives the real type against a restated driver, disk, control node and peers. Stateright's `eventually` is not sound where there are cycles, and every retry
is one. So a search of our own walks the graph backwards from the retired states, along the steps that are sure to happen, and requires that it reach every state.

| peers | faults | states |
| --- | --- | --- |
| have no record unless we have | two restarts, one motion | 33,320 |
| publish and store without us | one restart, one motion, a clearing that fails at any time | 36,676 |
| publish other results than ours | two motions, a clearing that fails at any time | 24,838 |
| have no record unless we have | three earlier deaths, two motions | 14,288 |
| vote in any order | a cheater that dissents and forges | 19,206 |

With the mend of journal 182 taken out, it finds that bug: the window is published, the other shard drops the carry, the worker restarts, and nothing can store the window any more.
How long a carry is served is restated in the model, so the real line has a planted bug of its own (`carry-only-while-live`), for the simulator to catch.

The search missed a bug of the first draft, on which a sweep of 300 seeds hung in 14 threads. While it stored the record, the machine ignored news of the ledger, and the driver repeated that news without
ever yielding. To the search this was a harmless loop beside the way out. It now requires that such news is taken.

"No share leaves before the window is agreed" is the weakest of its checks. The machine cannot make an agreed set, but only pass on the intake's, so the type already gives that promise.
