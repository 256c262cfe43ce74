# The keys to outputs from before an admission are never erased (finding 1431, open)

**How it showed.** The documents admitted it. Three places' seeds of any epochs open those outputs.

**Why it is not mended.** The recipient has no key yet, and may be admitted at any later time, so the operators must stay able to give it the output. Sharing those keys anew in each epoch would stop a thief who takes three places at different times. That is a new protocol, and was not built.

**Test.** None. It has not been reproduced.
