# A replayed version can outrank a later bid

**Found by** the developer of [549](549-a-given-version.md).

**How it showed.** A process sends a bid through `Client::replay` under the version 2^60, and its sheet is delayed. Another process has an amendment saved. The first sheet arrives, and stands.

**Cause.** `replay` takes any version that a workload may have, and no reservation can cover one above all ranges.

**Mend.** `replay` takes such a version only under a key from `made_up_key`, whose seed has two equal halves. The player makes those and never stores them. For any other party `replay` is `submit`.

The player could have sent each version's rank instead. But a recorded history has the versions as they were signed, and its checkers match them with the workload's rows.

**Cost.** A made-up party's seed has 128 random bits.

**Test.** `nor_does_a_version_of_a_workload_that_is_replayed_for_a_real_party` (client).
