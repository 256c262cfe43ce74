# The fingerprints were stale

**Found by** an independent check of the promises (journal 1210).

**How it showed.** They had not been pinned since 986be43d, so they could no longer show that a change altered nothing.

**Cause.** CI did not check them, since the script needed a release build of its own, with the circuits' hash held fixed.

**Mend.** `make fingerprints` is a stage of CI. It runs the same 200 seeds on the tests' build, with the true hash. So an edit to the circuits now needs a new pin, and `--fixed-hash` keeps the old comparison for such edits.

**They do not depend on the machine.** At 8ac24a05, six seeds gave the same fingerprints in the tests' build and in the release build, with AVX-512. The same six did under Valgrind, which has only AVX2, and two did under QEMU's Westmere, which has no AVX.

**One seed had two fingerprints.** As a stage of CI the check failed on the very code that had been pinned: six runs of seed 7100005 gave one fingerprint four times, and another twice.
A list of the executor's steps showed the first difference. The log's archive woke the log's node and the control node, in either order. Both waited on one of Tokio's `watch` channels, which
puts each waiter in one of eight queues by an unseeded random number. Each now has a channel of its own. The client's signal that a cluster is given up had the same fault, and is a `SetOnce`.

An executor that sorts the tasks that are ready would be proof against all such orders. We passed it over, since every seed of every simulated test would then run another schedule.

**Test.** `make fingerprints`, a stage of CI.
