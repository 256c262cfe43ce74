# The state of keys that are no longer listed was in no budget (finding 148)

**How it showed.** By reading, as one of the exceptions of finding 94. Every window carries the state of every key that was ever listed, so rounds with new keys added to it without bound.

**Mend.** The ledger remembers the keys, and takes no listing with which they would be more than the auctions that one shard has room for. An auction's price includes its state, and all keys can come to wait in one shard.
Keys that have state can always be listed again. A window puts new pads on the waiting state in lots of 8 MiB, and not all at once.

**Test.** `keys_that_are_no_longer_listed_count_against_the_capacity` in `protocol`.

**Cost.** The ledger's snapshot has the keys. At 8 GiB a deployment can have about 800,000 keys in all its life, unless `admin limit --memory` gives it more.
