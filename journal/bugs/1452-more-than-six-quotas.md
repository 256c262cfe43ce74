# A party and two cheaters can make a worker hold more than six quotas (finding 1452, open)

**How it showed.** The [threat model](../../docs/threat-model.md) admits it.

**Cause.** An operator that recovers cannot tell a saved sheet from one that only cheaters vouch for, so it keeps both. Each honest restart in a window can add to that. The scratch files of indexes are not priced either.

**One attempt did not reproduce it.** On the bench of `intake`, a party sent each of five honest operators a quota of its own, which two cheaters sighted. Each honest operator restarted twice on its whole disk, and was sent a new quota each time.
The one that was measured then held 100 sheets, or five quotas. Cheaters that report false books to an operator that recovers were not tried. The attempt is on the branch `attempt/stops-tests`.

**Test.** `cheaters_books_make_no_worker_hold_more_than_six_quotas` (intake) is expected to fail: after a lost disk and two cheaters' false books, a worker holds 14 quotas. No mend was tried.
