# No plan could be made if a survivor had missed the last seeds

**Mended** for good by [inbox keys](../2321-inbox-keys.md), which have replaced the mend below.

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** An operator rotated its key, and had not restarted when the others made new seeds. Then four others lost their disks. The three survivors reported, and so were fenced, and `plan` refused for good.
The rule had no secret state, and all its results were on their disks.

**Cause.** One seed of each epoch is held by four given operators and one more, so that seed was gone. A ceremony takes over the lasting parts of the present roster's seeds, and so the plan demanded a whole epoch of it.
But those parts mask only the outputs to parties that are not admitted.

**Mend.** The plan declares that loss and goes on. If all of the roster's epochs are erased, the successor's ceremony makes lasting parts of its own, as after a change of keys. It hands on those of the last epoch that is left.
In the place of the lost ones it hands on a public stand-in, under which nothing is ever masked. A gateway knows the stand-in's keys, and says that the keys are gone. Otherwise the party would decrypt noise and take it for its result.

A field in the ledger would have been plainer than the stand-in, but a cluster must be able to refound under the protocol that it has.

**Cost.** Outputs that went to a party before its admission, in the lost epochs, cannot be read. If the survivor had only missed a renewal, the three disks together still have every lasting part. We did not build a way to piece those together.

**What cannot be mended.** Secret state under the lost seed is gone, since two cheaters could read it if two survivors could rebuild it. The plan stops that rule, and the rest of the cluster goes on.
Results under such seeds are [withheld until five have stored them](1851-a-published-round-was-void.md).

A second look found only two ways round, and we built neither. State could stay under the old seeds until all seven have the new ones. But then one absent operator would keep it under the seeds that a stolen key had,
which is what a renewal must end. Or a plan could go back to the last state under whole seeds, which gives every round since a second result.

Two more fail too. To use no seeds until they are on enough disks takes all seven, since each seed has only five holders. One cheater could then stop every renewal.
And the others could keep the absent operator's seeds sealed to its key. But two cheaters would keep those for good, and a later theft of that key would open bids whose seeds are erased.

**Test.** `a_rule_without_state_goes_on_although_a_survivor_has_missed_the_last_seeds`. Its twin for a rule with state passes too.
