# 94: Rounds that were listed ahead passed `memory_mib`

This is one part of finding 94.

**How it showed.** The administrators listed 1,200 rounds of 6,000 auctions. With no bid at all, a worker of 256 MiB then took 334 at every start, and nothing unlists an auction.

**Cause.** The capacity bounded each round's auctions, and not the number of rounds. Every ledger holds every listing, at about 43 bytes an auction in that run.

**Mend.** The rounds that are not open yet may together list 32 times the auctions that one shard has room for. The capacity charges at least 8 KiB for each of those, and the
listings ahead take about a sixth of that. With over 16 shards the bound is two full rounds, which `bulkhead up` needs. An open round is exempt, so a file for the far future
cannot keep the next round from being listed. The capacity cannot be lowered below what is listed.

**Test.** `the_capacity_bounds_what_is_listed_ahead_and_an_open_round_can_always_be_listed` in `protocol`.

**Cost.** Administrators who listed further ahead must now list in several steps.
