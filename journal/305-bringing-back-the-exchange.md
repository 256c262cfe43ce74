# Bringing back postings, proofs and the board

**The problem.** Five organisations had to approve every round's list of auctions, 144 times a day. Commit 712bd5c had what was missing, but had been set aside, and 260 mends had since been made without it.
It adds 41,000 lines to bcf2bd5, and the mends add 58,000.

| option | against |
| --- | --- |
| Put the mends on top of 712bd5c | 260 changes, each of which can be dropped in silence |
| Bring the features one at a time | Postings, the shuffle, groups and proofs all change the sheet's header, a shard's result and the bidder's requests, so none builds alone |
| **The language first, and then one merge, resolved crate by crate** | The commits in between do not build |

The second step had 118 files with conflicts. The commit that begins it has all that merged cleanly, and those files as the mends left them, so no commit holds a conflict's markers.

**The conflicts were the easy part.** What cost the time was code that merged cleanly and was wrong. The best tool against that was to make the old meaning fail to compile: [two types of shard number](700-two-kinds-of-shard-number.md),
and [a type for the output keys](730-vouchers-under-the-output-keys.md), without which a valid proof showed a false price. The next best was that the mends have tests. [Two bounds on a bidder's memory](732-room-for-a-cheaters-answers.md)
were undone because 712bd5c had moved their code to a new file, and only their tests said so. Entries 700 to 770 have each part, and 780 onwards the independent checks.

**Cost.** On the usual round with one worker for each operator, the waits did not change: 1,410 to 1,452 ms against 1,408 to 1,465. Processor time was 191 to 204 s against 186 to 202, which is within the noise.
The early receipts of 20 s with 13,000 parties, which 712bd5c saw, have not been measured again.

**Names.** Both sides had rules called A and V. Those of postings are now D1 to D8, and those of vouchers T1 to T4.

**Older rules.** All 62 programs in 5a4d5fe7 that it accepts are still accepted. One that uses the word `match`, or defines a function with one of ten new names, must rename it. Letting an author's
function hide the library's would undo the mend of [56](bugs/356-text-that-misleads.md).
