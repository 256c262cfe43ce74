# 142: A cheater made a laggard hold all the log that it lacked

**How it showed.** In the simulator, a cheater showed an empty control node ever lower certificates, all true, and handed over the blocks below each. The node kept all of them
in memory, 378 MiB by their weight. Only the length of the consensus epoch bounded that, and the cheater need only be quicker than the honest peers.

**Cause.** The mend of [64](364-outrun.md) stops walking down at 64 MiB, but counts only from the lowest certificate. Each lower one began the count anew.

**Mend.** The chain notes which blocks it has only fetched. Of those above its lowest certificate it keeps 64 MiB, and forgets the highest first. A block that it has voted on is never forgotten.
The next lot is always the lowest, so catching up loses nothing.

**Test.** `a_cheater_cannot_make_a_laggard_hold_the_whole_log_in_memory` in `consensus`.

**Cost.** A block that was forgotten is fetched again when its turn comes.
