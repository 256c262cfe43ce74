# After a lost disk, a repeat replaced a later bid

**Found by** the developer of named requests, who listed it among the limits.

**How it showed.** A named bid was saved and then withdrawn. The disk was lost, and the request was repeated. That brought the bid back.

**Cause.** Only the folder knew the name.

**Mend.** Half of a named sheet's salt is now a tag, keyed by the party's secret key, the name and the request's slots. A folder reads the party's sheets before it signs anyway. If those with the tag cover the request, it is a repeat. Nobody without the key can tell such a salt from a random one, and no format changes.

**What is left.** A repeat is still an amendment if the operators do not show the sheets within half a second, since cheaters must not be able to keep a party from bidding. The same holds for a sheet of an earlier release.
`a_repeat_after_a_lost_disk_is_known_although_the_sheets_come_late` is expected to fail.

**Cost.** A named sheet's salt has 64 random bits. Its pad also depends on its versions, which no two chosen sheets share. A name now holds for the party, and not only for one folder.

**Test.** `a_repeat_after_a_lost_disk_undoes_no_later_amendment` and `nor_does_it_post_again` (client).
