# A restart ended a control node's wait for its workers (finding 281)

**How it showed.** [The mend of 259](559-a-stale-copy-ends-an-incarnation.md) named this gap, and a developer showed it in the simulator. A control node on a new disk had heard only a displaced worker, and was started again.
It then gave that worker the shards at once, while the sibling that served them was yet to call. As in 259, that would end the sibling's incarnation.

**Cause.** The homes that the node had learnt were on its disk, and its doubt about them was only in memory.

**Mend.** The doubt is in the vault, and is saved together with the homes. It ends when one process has heard all workers, or has waited `worker_lost_ms` for them. A start on a disk that is not in doubt waits for nobody, as before.

**Cost.** The vault's format has one more field, and there is one more sync when the wait ends. A restart during the wait begins it anew.

**Test.** `a_restart_does_not_end_the_wait_for_the_workers`, in `control`, fails without the mend. It also checks that the doubt does not outlast the wait.
