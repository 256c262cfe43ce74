# The fingerprints were stale

**Found by** an independent check of the promises (journal 1210).

**How it showed.** They had not been pinned since 986be43d, so they could no longer show that a change altered nothing.

**Cause.** CI did not check them, since the script needed a release build of its own, with the circuits' hash held fixed.

**Mend.** They are pinned anew. `make fingerprints` runs the same 200 seeds on the tests' build, with the true hash. So an edit to the circuits now needs a new pin, and `--fixed-hash` keeps the old comparison for such edits.

**They do not depend on the machine.** At 8ac24a05, six seeds gave the same fingerprints in the tests' build and in the release build, with AVX-512. The same six did under Valgrind, which has only AVX2, and two did under QEMU's Westmere, which has no AVX.

**Open.** As a stage of CI it failed on the very code that had been pinned. Seed 7100005 has two fingerprints: six runs of one binary gave one four times, and the other twice. The other 199 agreed, and every run passed its checks. So something in that run does not follow from its seed, and it has not been found. Until it is, CI does not run the stage.

**Test.** `bulkhead-lab simulate --seeds 7100005 --fingerprints`, run a few times.
