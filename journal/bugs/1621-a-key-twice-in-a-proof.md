# 1621: `verify` called an edited proof sound

**Found by** an independent test of the clients.

**How it showed.** The file showed a false price, and had the true one under the same key far to the right.

**Cause.** The JSON library takes the last of two equal keys.

**Mend.** A file in which any object has a key twice says something other than what it proves.

**Test.** `proofs` (cli), which fails with the old binary.
