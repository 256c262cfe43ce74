# The capacity does not pay for an output to every sender in every auction

**This is open.** It was found by counting, while [finding 67](367-recipients-that-bids-name.md) was mended, and no run has shown a worker pass its memory that way.

**How it shows.** `capacity` and `market` give each sender an output in each auction that it bids in. Each such entry takes about 80 bytes, in each of the windows that a worker keeps. If hundreds of parties
each put single bids into tens of thousands of auctions, the entries take more than the capacity has set aside for those bids. One bidder cannot do it, and the administrators must list that many auctions.

**Cause.** The number of entries is at most that of the parties times that of the auctions. The capacity bounds the bids and the auctions, each by itself.

**What was tried.** Charging every bid for an entry is sound. It lowered the default capacity of `capacity` to 18 million bids in 8 GiB, and a carrier's default quota to 143,719. Tidewater at five times its load
then no longer fits the defaults, though it has only 40 carriers in 2,000 auctions. So that was undone.

**What is left to try.** Give the capacity a bound on the entries, and have the ledger hold the sum over all parties of the smaller of its quota and the round's auctions against it, at each admission, limit and listing.

**Test.** `the_capacity_pays_for_an_output_to_every_sender_in_every_auction` in `deployment` is expected to fail.
