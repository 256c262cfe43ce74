# One bidder could kill every worker by naming recipients

**How it showed.** A rule sends an output to parties that bids name. One carrier uploaded its default quota of 163,840 bids, and named another party in each. With 30,000 auctions and `memory_mib = 512`,
every worker passed 700 MiB. Killed at 512, none had stored the round after 35 kills.

**Cause.** A worker's index of who is to be shown which results gave each recipient a bitmap of the shard's auctions, so 3.7 KB here. The capacity charged such a bid 32 bytes, and did not count a recipient's
entry in the result either. Adopting a record and reading it back build the same index. A party with one bid in the last auction had the same bitmap.

**Mend.** Parameters and recipients are one sorted list of 12 bytes an entry, and a bidder has a list of the auctions that it bid in. The Merkle tree that is kept over a result's private outputs drops its leaves, which halves it.
The footprint charges 80 bytes for each recipient that a bid can name, and the capacity pays four times that, as for any byte of results. Recipients that are not admitted count like the rest.

Recipients that are the senders of the auction's bids are charged once for each auction, since one bidder adds only one of them. What all bidders together can add is [finding 108](408-an-entry-for-every-sender.md).

**Tests.** `a_recipient_takes_a_few_bytes_of_the_index_however_many_auctions_there_are` in `worker` measured 3,815 bytes before. `the_capacity_pays_for_each_recipient_that_a_bid_can_name` is in `deployment`.

**Cost.** A rule whose bids name recipients pays about 400 bytes more for a bid, so its default capacity is over ten times smaller. Any rule pays 640 bytes more in each auction for each of its other
kinds of recipient, on top of 8 KiB. Each view of a result with over four recipients hashes up to two outputs more.
