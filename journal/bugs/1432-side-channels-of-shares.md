# A worker's shares may show in its cache, its swap or its disk (finding 1432, outside the model)

**How it showed.** The documents admitted it. Without AVX2, proofs look up tables by shares. Shares are not zeroed or locked in memory, and erasing seeds only deletes a file.

**Why it is not mended.** Each of these exposes one operator, which the model counts as one of its two faults. A portable kernel without tables would end the first. That code is hashed, so it takes new circuits.

**A second, independent reading** agrees that each takes a hold on an operator's machine.

- **Mended:** outside the units for systemd, a crash could write seeds, shares or an agent's bids to a core file. Every command now turns those off, so a debugger must attach to the live process.
- 3b2677b9 has a portable kernel without tables, which gives the same bytes as the others. It is an edit to hashed code, so it waits for the next release with new circuits. Its cost was not measured.
- Zeroing shares gains little while the seeds are kept, since those and the public ciphertexts give them again. It is hashed code too.

**Test.** `a_crash_can_leave_no_core_file` (cli). No side channel has been reproduced.
