# Agreeing on seeds before there is a log

**The problem.** The first ceremony makes the genesis, and the log cannot start without one. So it has to survive crashes and lost
disks with no consensus to lean on, and must never leave two honest operators in different clusters.

| design | fate |
| --- | --- |
| Keep the ceremony in memory, and draw afresh after a restart | Rejected on paper. After a power cut, one node may have the genesis while all holders of some seed have forgotten it. |
| Save the draw and the seeds first, and sign one genesis ever | Built. We judged a disk lost within the ceremony's few milliseconds too rare to matter. The simulator hit it twice in about 600 seeds, and each time the cluster was stuck for good. |
| Sign again when a peer draws afresh, and believe any complete genesis | Rejected on paper. A cheater completes two, and shows one to each half. |
| Sign again, *lock* on one complete genesis, and found on five locks | Kept. One more round, once in a cluster's life. 1,000 seeds that each lose two disks during the ceremony all found one cluster. |

It is still not full consensus: if locks split so that neither genesis has five, all must start again. No seed has done that, and a
cheater can hold up a ceremony anyway, since it takes all seven.

## Later epochs
These have the log to choose for them, but a trap of their own. A cheater collects all signatures on one outcome, changes its
contribution so that everyone signs another and drops the first seeds, and then submits the first. The epoch would have seeds that
nobody holds. Keeping all that we ever signed has no bound.

So an outcome names each control node's life, and the ledger refuses it once any of those has ended. An operator signs once for
each set of lives, and a restart is the only way to start again. That also means that nothing but the seeds need be saved.

## Erasing
Old seeds serve one round longer than we first thought: the new epoch's first window opens secrets that the window before sealed
under the old seeds. A test searches the disk for their bytes, before and after.
