# The keys to outputs from before an admission are never erased (finding 1431, outside the model)

**How it showed.** The documents admitted it. Three places' seeds of any epochs open those outputs.

**Why it is not mended.** The recipient has no key yet, and may be admitted at any later time, so the operators must stay able to give it the output. Sharing those keys anew in each epoch would stop a thief who takes three places at different times. That is a new protocol, and was not built.

**A second, independent reading** agrees that it takes three places' seeds. Each roster has lasting parts of its own (`Seed::lasting_in`), so a retired key opens no such output of a later round, and P136 holds. Only outputs to a party that was named before its admission are at stake.

**Test.** None. It has not been reproduced.
