# Generations of folders

## The problem
An independent attack on `931b3e5` showed two ways in which a replaced node did not stay replaced.

- **Two cheaters forked the log.** A control node that learnt of its successor exited without noting why, and its supervisor started it again. Only a block that
  *arrived* was compared with the disk, and not one that was *replayed* from it. So the node took its disk for current, and voted after the grace period in its
  successor's consensus epoch. Stock processes forgot in 6 restarts of 20, and from there 20 seeds of 20 forked.
- **Ages picked the wrong worker.** Of two processes at one address we [fed the younger](147-what-unused-seeds-found.md). A replaced machine that reboots is the
  younger, and locked its successor out. A worker that was refused was never told to stop, and kept its bidders. Seed 2,036,538 was of this kind.

The cause is one. We tried to tell *processes* apart, and a process has no lasting identity. What an operator replaces is a *folder*.

Seven new tests failed before the mend: two in `control` with "the log has forked", and five in `lab/tests/seats.rs`. One of the two is a sibling that
the attack had not shown: the same fork, with a successor that runs on a *copy* of the old folder.

## The options
| option | verdict |
| --- | --- |
| Save "replaced" in the vault before exiting | Not enough. The log stores a block apart from the node, and the process may die between the two. It also does nothing for workers |
| Keep workers' generations in the control node's vault | That disk may be lost too, and the new one may hear only the old worker. A test stages this |
| Keep every retired id in the ledger | A cheater could grow the ledger without end |
| **One folder for each seat in the ledger: a random id, and a number that only rises by one** | Chosen |

A control node's folder is named in its announcements. The log and the ledger judge those by one function, or an epoch could end that nobody follows. A worker's is in
an entry of its own, for its address. So a shard that moves retires nobody. An operator has 4,096 addresses at most.

The fork itself is closed by less than all that. Before any vote, the node now compares its disk with *the ledger*, and not with each entry as it comes. It no longer matters
how the ledger got there. That also covers copies, which ids cannot tell apart.

`control::node::succession` is deleted, with its minute and the age in a worker's greeting.

## An empty folder
A disk that has failed to mount looks like a new one. And a first try at a successor may be cut off from its birth, and call after the second. Either would retire the good folder.
Nothing *in* the folder can tell these from a true replacement, so the operator must say. `bulkhead folder --replaces N` makes a folder that can only ever be number N + 1.

We could have made that command the only way. But "remove the folder and start the node" is what the runbook has always said, and what scripts do. So there are two ways:

- By hand, starting a node on an empty folder *is* the operator's word. It replaces whichever folder holds the seat, once.
- Under a supervisor nobody is there to mean it. The units pass `--no-new-folder`, and an empty folder then starts nothing.

We also thought of a rule in the ledger that a folder made by the command can be replaced only by another such. That needs no flag, but what a wipe does would then depend on
how the last folder was made, perhaps years ago. The price of our choice is in [the limits](../docs/limits.md), and the model finds that run. A wrong retirement loses no data: the command admits
the folder again, as an old disk.

## Wrong guesses
- **The control node was to claim the seat** for any new folder that called. A greeting may be the late word of a process that has been wiped since, and the dead would then retire the living.
  So the control node only says who holds the seat, and the worker answers with its claim. The model keeps the first design as a bug that it must find.
- **An empty folder was to fix its number at first contact.** Wipe a node twice in quick succession, and the dead folder's claim may win that number. The live one would then be retired
  without ever having served. It now fixes its number when it first sees that it holds the seat, and syncs that before it acts.
- **Seed 2,036,119** stuck with two of four operators rebuilding. The simulator had asked for a successor's status before it listened, got the old process's, and so struck the next operator too soon.
  The old machine is now cut off from the simulator's own administrator.

## What it costs, and how it is checked
A worker on a new folder waits for one more entry in the log before it is fed. A restart waits for nothing more, and nothing is added between a close and its results.

The simulator now reboots replaced machines, and leaves half of them running afterwards. In seeds 2,036,300 to 2,036,539 it rebooted them 227 times, and 96 folders were retired.
239 seeds passed, among them 2,036,538. Seed 2,036,349 replaces nothing. It ran out of time while still publishing, with a bare quorum on links that keep breaking, and is not mended here.

`models/tests/seats` searches the decision to vote (about 239,000 and 502,000 states, for the two kinds of successor) and which worker is fed (10,051). With the check at start-up taken out,
it finds the fork's two voters in eight steps.

## Two old seeds
Seeds 26 and 266 had [no staged test](108-checks-that-did-not-check.md). Each has one now, which failed when we put its bug back: a bidder that needs the epoch of a forgotten
round, and a restart between a deployment and a worker's first write.
