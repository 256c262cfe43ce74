# 1375: A rule was refused its second shard again, and a change of shards lost the leases

**Found by** an independent test of the core.

## The second shard
**How it showed.** After `admin shards lane 1`, a drain and its undoing, `admin shards lane 2` was declined for memory, beside an idle worker.

**Cause.** The drain put the ended shard beside the live one. An ended shard never moved again, and the check of room prices a shard where it lies.

**Mend.** An ended shard leaves a worker that has another of its deployment, for one that has none and is no spare.

**Test.** `an_ended_shard_goes_back_to_an_idle_worker_that_is_no_spare` (control), which failed before. The original case on real processes holds.

## The leases
**How it showed.** A party that borrowed in round 0 found nothing kept for it in round 2, if that round had another number of shards.

**Cause.** Leases stayed in one shard's server, and the party's intake shard had changed. Those that stayed in the right place counted their bids by the old clearing shards.

**Mend.** The worker cuts the leases by the new intake shards, and sends them to its siblings (rule Q8). A repeat changes nothing, so it repeats them and needs no answer.
Each old clearing shard's bids are shared evenly among the new ones that get its auctions. A poster's terms count in every shard, before and after.

**Passed over.** To keep all of an old shard's bids in each new one would be safe for any spread. But it would take several times the room, and a lease that does not fit the pool lapses.

**Cost.** One new message between siblings, from protocol 13 on. A party whose bids crowd into one new shard has to borrow the rest there.

**Test.** `verify/scenarios/1375-a-lease-through-a-change-of-shards.sh`, which was expected to fail, and `bids_follow_their_auctions_and_terms_stay_in_every_shard` (intake).
