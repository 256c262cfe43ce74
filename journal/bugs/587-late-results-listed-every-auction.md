# Late results of a later stage listed every auction (finding 287)

**How it showed.** An independent tester's carrier bid in 1,100 of 2,000 auctions in a rule's first stage. It was shown 1,100 results of the second at once, and 2,000 seven rounds later.

**Cause.** The client asks a later stage by name for the auctions of the one before. A worker bounds the lists that it keeps waiting, and answers a longer one with all of the shard's auctions.
For a round that it has forgotten the bound is 1,024, and otherwise it is 65,536 at most. The client kept whatever three operators listed.

**Mend.** The bound stays, since it limits what a party can make a worker hold. A client with a list of over 1,024 first asks for its own auctions alone. If some of the list are still missing it asks for those, and keeps no others. That covers both bounds.

**Test.** `results_that_are_read_late_have_the_same_auctions`, in `crates/client/tests/bidder/concerned.rs`, fails without the mend, with 1,040 results for 1,031. The tester's case gives 1,100 both times.

**Cost.** A party with over 1,024 auctions in a shard asks twice in a later stage, unless all of them concern it in that stage too, and is then sent its own results twice. That was not measured.
