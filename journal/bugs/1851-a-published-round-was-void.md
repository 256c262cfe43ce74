# 1851: A published round that nobody could finish ran again

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** One survivor had missed the last seeds, and the other two had slow disks. A bidder read round 2, and four operators lost their disks. The plan voided that round, which then got another result.

**Cause.** Results come out before their records are stored. With a seed gone, the round could not be computed again, and a plan could only keep a round or void it.

**Mend.** It has two halves, which `verify/models/tests/missed_seeds.rs` checks.

- **A result that was read is kept (H9).** While an operator may lack a round's seeds, workers give parties nothing of it until five have stored its voucher. A voucher's signers have stored the record, so any three survivors have both.
- **No agreed round runs again (G11).** One that cannot be finished is [cut](1410-a-refounding-voids-saved-bids.md). A rule with state is then stopped: if the results stood while the state went back, a budget could be spent twice.
  A cut raises a cluster of protocol 12 to 13, since an older node would compute the round with no bids.

| design | why, or why not |
| --- | --- |
| An operator signs a head only once its own record is synced | A record holds the certified head, so it cannot come first. And a control node also signs on its peers' certificate, so five signatures would not mean five disks |
| A worker answers once its own disk has the record | Three answers satisfy a bidder, and all three can be lost. The model finds that |
| Withhold every result | With all seeds left, the survivors compute the round again from their books. So every round would pay, and only damage beside the disaster would be covered |
| Withhold only while some operator may lack the seeds | Chosen |

**Cost.** None while all seven have the seeds. Otherwise results wait for the record, the voucher and one question. That lasts until the absent operator computes again, and a cheater can bring it about by staying away.
Meanwhile the latest results need five live workers in each shard, where three could give them. Operators of 8ac24a05 must upgrade before they join a plan with a cut.

**What is left.** Seeds that were made under protocol 12 are not noted, so results under them are not withheld. Such a round can be cut, but gets no second result.
A worker that restarts withholds nothing that is over four rounds old. Five have those records, though perhaps not their vouchers.

**Tests.** In the command's cluster tests: `a_result_under_a_rule_with_state_is_kept_from_the_moment_that_it_can_be_read`, `a_rule_with_state_stops_at_a_published_round_whose_records_are_destroyed`,
`a_published_round_that_nobody_can_finish_does_not_run_again` and `a_refounding_before_protocol_13_voids_no_published_round`. With slow disks, in the simulator: `vouchers::missed_seeds` (client).

**Ended** by [format 13](../2340-one-break.md), which runs no earlier protocol and serves no earlier client.
