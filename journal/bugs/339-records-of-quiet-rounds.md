# A worker served before it had the records of rounds without bids

**How it showed.** Seven disks were replaced in turn, each once the one before served every shard. A rule with state and two shards then never closed another round, and `status` showed every shard served.

**Cause.** A worker that rejoined waited only for the records of windows that its ledger had forgotten. In the last four rounds it was enough to have the sealed books, and empty books are had at once.
So each disk was destroyed before its predecessor had fetched those records. The oldest of them could not be computed again, since nobody gives the carry for it.
The same held for a live window that the ledger forgot meanwhile, and for the last rounds of a retired rule whose seeds are erased.

**Mend.** The control node tells every worker the first unpublished window, when a feed starts and after each publication. A worker serves only once it has stored each window before that one, and each that the log
shows to be before the backlog. It does not wait for a window that is only agreed, or one that stalls would keep all from serving. A worker that later finds a record missing or damaged stops saying
that it serves until it has fetched it.

**Test.** `the_records_of_rounds_without_bids_outlive_every_disk` in `lab`'s `quiet_rounds`. `a_record_with_a_flipped_bit_is_not_cut_while_no_peer_has_given_another` in `worker` has the damaged record, and `the_last_records_of_a_retired_rule_outlive_its_seeds_and_every_disk` the retired rule.

**Cost.** The feed has one more short message for each window. A worker that lacks one of the latest records says that it serves at least half a second later, which is how long it waits before it fetches one.
It takes bids meanwhile, as it did before.
