# A replayed version can outrank a later bid (open)

**Found by** the developer of [549](549-a-given-version.md).

**How it showed.** A process sends a bid through `Client::replay` under the version 2^60, and its sheet is delayed. Another process has an amendment saved. The first sheet arrives, and stands.

**Cause.** `replay` takes any version that a workload may have, and no reservation can cover one above all ranges.

**Mend.** None. Only a program that calls this function of the library for a real party is affected: no command or route does.

The player could send each version's rank instead, and `replay` could go. But a recorded history has the versions as they were signed, and its checkers match them with the workload's rows, so this would change that format. It was not built.

**Test.** `nor_does_a_version_of_a_workload_that_is_replayed_for_a_real_party` (client) is expected to fail.
