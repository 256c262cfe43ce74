# One cheater makes rounds wait after a power cut (finding 309, a limit)

**How it showed.** An independent check cut the power of all seven operators and started them all again, one of them as the cheater `forge`. Rounds waited for `bulkhead vouch`, twice of twice.

**Cause.** No worker has caught up, so each needs the books of all six peers. The cheater's never arrives whole.

**What we looked at.** All of this is argued, and none was built.

| idea | why not |
| --- | --- |
| Take a book with a forged sheet for an empty one | It is safe, since the cheater could have reported an empty book. But the cheater need only keep silent instead, so it promises nothing |
| Go on with five peers that are all recovering | That was [finding 124](424-old-disks-vouched-for-each-other.md). Four signers may be on backups, and the silent one honest |
| Go on if the five books agree with each other | So do books that were all restored from before the sheet |
| Go on once the control nodes have moved the log | A worker has its own disk, and receipts are not in the log |
| Leave out an operator that the log blames | A silent cheater is never blamed |

A silent cheater is the same to the others as an operator that is away, so this is [finding 120](420-five-back-wait-for-a-person.md), and has the same proof.
Only evidence from outside the disks would help. The threat model states both as one limit.

**Test.** `after_a_power_cut_one_cheater_makes_the_others_ask_for_their_administrators_word` (intake) shows that all six ask, and that the saved sheet counts once they are answered.
We did not run `forge` on real processes again.
