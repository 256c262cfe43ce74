# After the upgrade from format 11, earlier wins were not listed

**Found by** an independent test of storage and upgrades.

**How it showed.** The results showed wins in rounds 0 to 3, and the list of awards had only round 3.

**Cause.** The agent took an archived result as proof that its awards were written. Format 11 had an archive and no awards.

**Mend.** That of [1326](1326-no-award-after-a-lost-disk.md). The archive only saves fetching a result again.

**Cost.** An old round that closed by hand is dated when the agent lists it.

**Test.** `assert_results_are_the_old_releases` in `crates/cli/tests/cluster/refounding.rs` now demands all four awards.
