# After a lost disk, a repeat replaced a later bid

**Found by** the developer of named requests, who listed it among the limits.

**How it showed.** A named bid was saved and then withdrawn. The disk was lost, and the request was repeated. That brought the bid back.

**Cause.** Only the folder knew the name.

**Mend.** Half of a named sheet's salt is now a tag, keyed by the party's secret key, the name and the request's slots. A folder reads the party's sheets before it signs anyway. If those with the tag cover the request, it is a repeat. Nobody without the key can tell such a salt from a random one, and no format changes.

At first a named request was signed unread after half a second, like any other, so a timer decided whether a repeat was known. It now waits for the sheets. A sheet of an earlier release has no tag, so only its own folder knows its name.

**Cost.** While one operator is away, two cheaters can keep a process that has not yet read its party's sheets from sending a named request, and no close moves for that. It is told that nothing was sent, and can bid without a name.
A named sheet's salt has 64 random bits. Its pad also depends on its versions, which no two chosen sheets share. A name now holds for the party, and not only for one folder.

**Test.** `a_repeat_after_a_lost_disk_undoes_no_later_amendment`, `a_repeat_after_a_lost_disk_is_known_although_the_sheets_come_late` and `nor_does_it_post_again` (client).
