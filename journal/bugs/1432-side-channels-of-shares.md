# A worker's shares may show in its cache, its swap or its disk (finding 1432, open)

**How it showed.** The documents admitted it. Without AVX2, proofs look up tables by shares. Shares are not zeroed or locked in memory, and erasing seeds only deletes a file.

**Why it is not mended.** Each of these exposes one operator, which the model counts as one of its two faults. A portable kernel without tables would end the first. That code is hashed, so it takes new circuits. It was not built.

**Test.** None. It has not been reproduced.
