# Checkpoints and snapshots

## The problem
A control node replayed the whole log at each start, and `admin` did so for each command. [Journal 614](bugs/614-admin-slowed-with-age.md) has the figures.
Reading the code showed three more costs that rose with age:

- A start read every volume of heads.
- A new control disk fetched every head in order, with a sync for each, before it fed its workers.
- The ledger held the ids of all motions in a tree that was copied for each block and each batch of a worker's feed. A cluster whose administrators list each round has one for each.

## What a checkpoint says
The first design had five operators sign, for each deployment, a head up to which they had synced every record, and trimmed the snapshot there. Those signatures were to count only
from current incarnations. We dropped both.

- Five must sign the same heads, or else the lowest of five claims counts, which two cheaters can hold at zero.
- The log already shows which windows are stored. Workers have always forgotten a window four rounds after it was agreed, and the image uses the same rule.
- A claim would matter only if somebody deleted something on the strength of it. Nobody does ([journal 906](906-cold-stores.md)).

So a checkpoint is only a serial under five signatures. It could have been no entry at all, such as every 1,000th. But operators group blocks into lots differently, so that block may have no certificate
of its own, and Simplex needs one to start in the middle of an epoch. An entry that ends the epoch gives everybody the same cut, by a mechanism that restarts had already tested.
It costs a change of epoch, so operators call for it when no window is clearing, or else a round later. Its effect on a close that happens to coincide was not measured.

## Skipping must not lose the past
If a new disk took only the snapshot, seven replacements in a row would lose the log, and audits with it. So a node marks what it skips, votes and feeds its workers at once, and is `ready`
only when it has fetched the rest. Each volume of the log now begins with the position from which it can be checked. That lets the volume before a gap be continued by the code that continues the last one.

`verify/models/tests/checkpoints.rs` searches this with five honest operators, two cheaters who sign everything and keep nothing, and two lost or old disks at a time. It was written after the code, and not before.

## What went wrong
- A control node trimmed its ledger by its published heads. In a replay those are far ahead, so it forgot windows that the image needs. `Ledger::image` now refuses a ledger that has done that.
- No test skipped at first. A test's log fits in one frame, and following it beat fetching a snapshot. The tests now lose the messages that ask for old blocks.
- Waiting for the archive's sync on a second receiver of a Tokio `watch` made a seed replay differently. Tokio wakes receivers in a random order.
- The simulator's checker took its ledger from `admin`'s route, and so found no seals for early rounds. It now replays the whole log, and also compares the two ledgers' images.

## What still grows
The image has 32 bytes for each motion, so 1.6 MB after 50,000 listed rounds, and copies of a ledger share them. The log and the heads stay on the control node's disk.
A worker's feed still starts with the ledger in one frame.
