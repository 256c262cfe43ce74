# A poster can steer a tie by shifting auction numbers (finding 1424, open)

**How it showed.** The threat model admitted it. One more posting shifts the numbers after it, and `lane` gives a tie to the lowest `carrier XOR auction`. A cheating operator can do the same with a friend's unsaved posting.
The numbers are fixed before anybody bids on them, and matter only between equal prices.

**No mend keeps both `lane` and the promised order.** P62 promises that postings are listed in order of party and reference, with no auction that nobody posted. So a load that is alone has the number 0, and beside one posting of a lower party it has 1.
`lane`'s rule then favours the other of carriers 0 and 1.

**What we looked at.** All of this is argued, and none was built.

| idea | why not |
| --- | --- |
| Shuffle by a hash of the postings or the seals | It breaks P62, and whoever comes last tries many and picks one |
| Shuffle by a value that the operators open after the close | It breaks P62, and programs that count on the order. A poster still moves a lone load from certainly 0 to even odds |
| Give a rule a hash of party and reference as its `auction` | `lane` is defined by the auction's number. The poster would also choose its own tie freely, by its reference |
| Give a rule a random value as its `auction` | That ends the steering, and is another rule than `lane`. Any rule can do it today, with `random` |

**A second, independent reading** finds a true bug, and that the argument proves too much. It assumes that numbers begin at 0, which neither P62 nor `lane` says.
If each round's numbers began at a value that the operators open once its postings are fixed, the order would stay, and no poster could favour anybody.
But a number is also the auction's place in the listing, its shard and its pads, all in hashed code, and programs that follow the manual count from 0. So that takes new circuits and breaks those programs, and was not built.
The result is still the central program's on the listed auctions, and each carrier sees before it bids whom a tie favours.

**Test.** `no_poster_changes_the_number_of_anothers_auction` (protocol) is expected to fail.
