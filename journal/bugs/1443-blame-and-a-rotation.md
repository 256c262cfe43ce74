# Blame outlasts a rotation, and evidence does not (finding 1443, no mend exists)

**How it showed.** The documents admitted it. An operator stays blamed if its key's thief has cheated. Evidence stops counting once a signer's key is retired.

**Why it is not mended.** A signature does not show whether the thief or the owner made it, so a rotation that cleared blame would clear every cheater's. If retired keys counted in evidence, their thieves could help to frame an honest operator.

**A second, independent reading** agrees. An operator whose key has cheated was one of the two faults, and blame lowers no threshold. Evidence that is in the log does outlast a rotation: `bulkhead evidence` checks it under the keys of its time, and names the retired key. Only new evidence is refused.

**Test.** None. It has not been reproduced.
