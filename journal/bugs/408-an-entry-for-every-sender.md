# The capacity did not pay for an output to every sender in every auction (finding 108)

**How it showed.** It was found by counting, and no run has shown a worker pass its memory that way. `capacity` and `market` give each sender an output in each auction that it bids in.
Each such entry takes about 80 bytes, in each of the windows that a worker keeps. Hundreds of parties with single bids in tens of thousands of auctions made more than the capacity had set aside for those bids.

**Cause.** The number of entries is at most that of the parties times that of the auctions. The capacity bounded the bids and the auctions, each by itself.

**Mend.** The capacity has a bound on the entries, `sender_entries`, which is 13 million at 8 GiB. For each party that may bid in any auction, the ledger takes the smaller of the shard's auctions and the party's
quota in all stages. It holds the sum against that bound at each admission, limit and listing. The rounds that are not open yet count with the longest of their lists. `admin` gives the figures before it proposes anything.
An earlier attempt charged every bid for an entry, and Tidewater then no longer fitted the defaults.

**Tests.** `the_capacity_pays_for_an_output_to_every_sender_in_every_auction` in `deployment`, and
`the_outputs_to_senders_are_held_against_the_capacity_at_each_listing_admission_and_limit` in `protocol`.

**Cost.** A new field in `Capacity`. Under `market`, 640 parties with default quotas can be in about 20,000 auctions a shard.
