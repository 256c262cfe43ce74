# The grace period trusted an old disk (finding 36)

## How it showed
One operator was put back on a backup beside two cheaters, or three were and nobody cheated. Two operators that had current disks were only paused.
Five seconds later a saved bid was missing from the agreed set, and a dearer carrier won. With the control nodes restored, two honest operators' final logs differed.

## The cause
A restarted node waits for five others. If they did not come within `grace_ms`, it took the silence for a power cut and trusted its own disk. A timer decided what was safe.
To turn that off was no mend: the log then stayed down after any power cut, and after any kill while two operators were away.

## The mend
`grace` is off by default, and a node has three other ways to go on. [The protocol](../../docs/protocol/recovery.md#when-the-others-cannot-go-on-without-a-node) has the rules.

- **A witness** (`host::witness`), for kills. A private file in `/dev/shm` has the count and the hash of each journal's synced records, and a note that the node had rejoined.
  It is written only after a sync has succeeded, and compared when the journal is opened. Its name depends on the boot id. It replaces the worker's in-memory list of incarnations that it had seen through.
- **Wary voting** (`consensus::wary`), for power cuts. Workers already had a rule for five peers, and the log had none.
- **`bulkhead vouch CODE`**, for a reboot while two operators are away. The code names one start of one process.

We had meant to have six operators sign the highest notarized block, and begin a consensus epoch on it. That needs a second way for an epoch to begin, which the archive, catching up and the offline
verifier would all have to know. Simplex is safe if nobody contradicts itself within one view, so it is enough to get past the views that a node may have voted in. Six operators that have
all given up the same view show both that it is safe to give it up, and which later views are untouched. The log's format and its proofs stay as they are.
To hear from all six peers and then trust the disk is not sound, and the model finds why: the forgotten vote is at a cheater alone.

Two siblings went with it:

- A worker that was wiped before its control node had heard that it served looked new, and so whole. The control node now takes it that the old folder has served, before it lets a new one have the seat.
- A worker that had heard from all six went on, however many of them were on empty disks (part of finding 35). Now at most two may be, unless the administrator says `vouch --lost`.

## The tests
`unnamed` in `control`, and `old_disks` in the lab. `one_old_disk_beside_two_cheaters_does_not_fork_the_log`, `one_old_disk_beside_two_cheaters_loses_no_saved_bid` and
`three_old_disks_and_no_cheater_lose_no_saved_bid` fail under the old default. `witness` in the simulator tries kills at every moment, failed syncs and single files from a backup.
`verify/scenarios/backup-in-place.sh` copies backups over the files of real processes. `wary_voting` in the models searches the decision to vote, and breaks four weaker rules.
`bulkhead-lab simulate --default-policy` runs any seed without the grace period, with half of the restarts as kills, and gives the word only after a reboot with a whole disk.
The lab's `blackout` now takes the witnesses with it, and the drill goes through a power cut, a kill and the command.

## What it cost
- **Availability (P13, P29, P39).** A node that reboots while two operators are away, or silent, waits for one of them or for its administrator. So do five operators that come back alone from a power cut,
  and each must vouch for its control node and then for its workers. A node that cannot keep a witness, as in a container with a `/dev/shm` of its own, counts each start as a reboot.
- If four or more operators lose a shard's disks at once, it waits for `vouch --lost`.
- After a power cut the log passes two empty views first, and two more for each further consensus epoch that it takes to name everybody.
- Each record of the log, the vault and the intake is hashed once more, and each sync writes 128 bytes to memory. Neither was measured.
- There are two new messages between control nodes, and a new request.

## What is left
Six operators later proved too few, and [all seven are now needed](424-old-disks-vouched-for-each-other.md). A snapshot of a machine's memory brings its witness back. Two copies of one folder that run at once are one faulty operator, as before.

## An independent attack
Seven operators' real processes were all killed six times, with their witnesses removed, and then single ones 150 times with two operators away. No node needed a person, no
witness refuted its disk, and each round had the right winner. It found [110](410-a-refuted-disk-was-only-unknown.md).
