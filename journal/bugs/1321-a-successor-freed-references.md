# A new version of the rule freed every reference

**Found by** an independent test of successors.

**How it showed.** Reference 4711 was awarded under `lane`. The shipper accepted `lane-2` and sent the same file, and a second carrier won it.

**Cause.** The guard read only the present version's archive and listings.

**Mend.** It asks [the history of references](1401-a-new-folder-reposts-what-has-ended.md) of every version that admits the party's key, earlier or later. So does `bidder`.

**Cost.** `bidder post` connects to each of those versions.

**Test.** `loads::references::a_new_version_of_the_rule_does_not_free_a_reference` (cli).
