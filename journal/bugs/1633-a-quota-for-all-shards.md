# With groups, `--bids` bounds all shards together (finding 1633, open)

**How it showed.** In an independent check of clients' requests against the promises. A carrier with `--bids 10` had five bids in each of two shards. Its eleventh was refused as past its quota "in the auctions of one shard".

**Cause.** With groups the quota is strict (rules Q1 to Q5), and both a client's draws and `Deployment::overdrawn` count all of a party's bids together.

**What is mended.** The refusal gives the true reason.

**Why the rest is not.** A client that signed a quota for each of three shards would overdraw, and lose all its saved bids. So `overdrawn` must change first. It is in the circuits' hash, and it decides results, so it may change only for rounds that open after a raise of the protocol.
The ledger does not record which those are. No mend was built.

**What to try.** Count `overdrawn` by the clearing shard, and price an intake shard's disk for a quota to each. Draws can keep their format: a process may sign a quota for each shard as long as the rows that were drawn before its own,
and of which it knows nothing, are within one quota.

**Test.** `verify/scenarios/1633-a-quota-for-all-shards.sh` is expected to fail.
