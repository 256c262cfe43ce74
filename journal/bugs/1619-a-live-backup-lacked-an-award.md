# A backup of a running agent lacked an award for good

**Found by** an independent test of the clients.

**How it showed.** The awards were copied before a result, and the rest after it. The restored folder never listed that round.

**Cause.** That of [1326](1326-no-award-after-a-lost-disk.md).

**Mend.** The progress is in the folder of awards, and names the latest award and event that it stands for. If the folder has fewer, all rounds are looked through again.

**Test.** `a_copy_that_took_the_awards_and_events_before_a_result_and_the_rest_after_it_heals` in `crates/cli/tests/cluster/agent/awards.rs`, which fails with 8ac24a05.
