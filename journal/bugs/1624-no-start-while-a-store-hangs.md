# 1624: No node started while its store's folder hung

**Found by** an independent test of the operator's tools.

**How it showed.** Three operators were restarted while their mounts hung. They opened no port, and rounds stopped.

**Cause.** The folder was opened on the main thread, with no limit on time.

**Mend.** Each call opens it. A start asks only whether a folder that the node has never used exists, and waits 2 s for that answer.

**Test.** `a_folder_that_has_gone_is_not_made_again_and_stops_no_start` (cold-store) shows that a start does not need a known folder. No test in CI has a mount that hangs.
