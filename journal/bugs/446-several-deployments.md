# Several deployments could each be promised a whole worker (finding 146)

**How it showed.** By reading, as one of the exceptions of finding 94. A capacity is cut for all of a worker's memory, and each deployment was checked by itself.
Each also took the whole worker's parts for its tables, triples and batches.

**Mend.** A shard has a *demand* (`deployment::demand`): the part of its capacity that its quotas and listings fill. An operator approves no deployment, admission, limit or listing with which the demands on one of its
workers would pass `memory_mib` or `disk_mib` (`control::room`). It counts the motions that it has approved and that are not enacted yet. Any two motions have an honest approver in common, so two cannot take the same room.
A worker divides its memory among the shards of all deployments.

Adding up capacities would have been simpler. But then no second version of a rule could be deployed beside the first with the defaults.

**Tests.** `two_deployments_are_not_both_given_all_of_a_worker` in `control`, and `two_versions_of_lane_with_all_of_tidewater_fit_one_worker` in `cli`.
The case `two-rules` of `verify/history/memory.py` fills two deployments at once: see [the runs](394-the-largest-rounds.md).

**Cost.** Two copies of `market` with all of Tidewater need lower quotas than the defaults. Beside another deployment, a large round runs fewer batches at once.
