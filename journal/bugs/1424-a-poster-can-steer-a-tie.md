# A poster can steer a tie by shifting auction numbers (finding 1424)

**Mended** by [a lot](../2360-ties-go-by-a-lot.md). What follows is why no numbering could do it.

**How it showed.** The threat model admitted it. One more posting shifts the numbers after it, and `lane` gives a tie to the lowest `carrier XOR auction`. A cheating operator can do the same with a friend's unsaved posting.
The numbers are fixed before anybody bids on them, and matter only between equal prices.

**No numbering from 0 can mend it, however random.** A load that is alone has the number 0. Of two loads, one has the number 1, since P62 lists each saved posting and nothing else.
So for one of their two posters, the other's posting turns a tie between carriers 0 and 1 at least half the time. This assumes no order.

| idea | outcome |
| --- | --- |
| Rotate the postings by a coin that is opened once they are fixed | Built in 29f1e813, with a stand-in for the coin. Of 300 rounds, a load's tie favoured carrier 1 in 0 if it was alone, in 137 beside one other posting and in 92 beside two. So a poster still sways it, though less in a large round. It also breaks P62's order, on which programs may count. Not kept |
| Begin each round's numbers at a random value | That ends the steering, and keeps the order. But the rules say that auctions count from 0, programs that follow the manual rely on it, and a number is also an auction's place in the listing. Not built |
| Shuffle by a hash of the postings or the seals | Whoever comes last tries many and picks one |
| Give a rule a random value as its `auction` | That is another rule than `lane`. Any rule can do it today, with `random` |

The result is still the central program's on the listed auctions, and each carrier sees before it bids whom a tie favours.

**Test.** `no_poster_changes_the_number_of_anothers_auction` (protocol) is expected to fail.

[A second reading](../1272-a-second-review-of-changed-tests.md#three-arguments) agrees for numbers from 0.

## A random first number

It would keep P62, and the rules count from 0 only in a workload's file. By reading, it breaks these:

- The previous release's `docs/running.md` says that a lone posted load "is auction 0 of round 1", and its commands bid on 0.
- A number is a place in the listing in `protocol::shards`, `protocol::terms` and the worker's `listing`, which are hashed into the circuits. So it is in the check of a sheet, the gateway and the audit.
- The ledger has no such coin. Operators would have to open one in each round, after the postings are fixed.

**No numbering keeps that page and ends the steering.** A lone load has the number 0, so its ties go to the lower carrier. If no other posting may change that for any two carriers, every posted load's number must be 0 in the 24 bits that carriers' numbers have.
A round could then have 256 loads, and no tie would go to each carrier half the time, as `lane` must have it. So the mend has to break programs that follow that page. It has not been built.
