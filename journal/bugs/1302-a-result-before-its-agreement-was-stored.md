# A result was signed before its agreement was on any surviving disk

**Found by** an independent test of storage, on real processes.

**How it showed.** Three control nodes had slow disks. A carrier verified that it had won round 1, all nodes died, and the other four operators lost their disks. The honest survivors' plan voided round 1
without a word about its results, and another carrier won it.

**Cause.** The log delivered a final block before it stored it. The block itself was synced, as pending, but not the certificate that made it final. That is enough for a log that goes on, since
Simplex finalizes it again. A refounding has no quorum to do so. The model had assumed that whoever computes a round can report it.

| option | outcome |
| --- | --- |
| The plan takes the seals of pending blocks | Survivors may hold rival blocks with other seals, and cannot tell which was final. The wrong one gives other results under the same pads |
| A node waits for its disk only before it signs a head | The sync would overlap the computation. But a receipt that rests on the agreed set, and the word that a round is closed, would still rest on nothing |
| **The log delivers only what it has synced (L7)** | Chosen. One rule covers all that a node says, and the snapshots' own wait for the archive goes |

**Cost.** Each entry reaches the ledger one sync later, so results come one sync of the control node's disk later. That was not measured. Voting does not wait for it.
A control node whose disk hangs now feeds its workers no new entries. It could not vote before either.

**Tests.** `what_an_operator_has_delivered_outlasts_a_power_cut_on_its_own_disk` in `consensus` cuts the power at the moment of delivery, at three speeds of disk, and drops unsynced writes.
The planted bug `delivered-before-synced` is the old code. The model now separates computing from syncing, and finds the second result without `SyncsBeforeDelivering`.
