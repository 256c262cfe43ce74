# A standing bid was placed under a rule that its owner never accepted

**Found by** an independent test of refoundings.

**How it showed.** A carrier accepted `lane-2` and set a standing bid. A refounding lost that deployment, and the administrators deployed another source under the name, which published the sum of the quotes. The agent moved to it unasked, and the carrier's price became public.

**Cause.** The acceptance held only a name, and standing bids and loads were filed by the deployment's number. Both are unique only until a refounding.

**Mend.** `consent.rs` in the agent, which the phone runs too.

- An acceptance holds the rule's name and hash. After each refounding it is compared with the versions that the operators have, and ends if its rule is not among them.
- Each archive notes its rule in `rule.json`. If another rule has taken the number, the standing bids, what is followed and any acceptance are emptied, and the loads are cancelled, before anything runs. The note is written last, so a crash repeats this.

Deciding by the calendar's successor alone was considered and dropped: operators that are behind may name none for a moment, and the agent would then bid under the version that its owner had left.

**Cost.** One small file for each version. An earlier release cannot read the new `successor.json`. An earlier release's acceptance has no hash, so its owner is asked again if the folder has pad keys of a deployment that is lost. The first attempt asked whenever a refounding came between the two deployments, and the kept folders of format 12 showed that this ends sound acceptances.

**Tests.** `disaster::lost_successors::another_rule_of_the_accepted_name_inherits_no_acceptance_and_no_standing_bid` (cli). `a_kept_successor_keeps_its_acceptance_and_its_standing_bid` is its control. The cancelling of loads has no test of its own.

## Bids by hand, and folders of the last release

`bidder.toml` and a phone have only a name, so a bid by hand went to whichever rule had it. A folder without `rule.json` passed its standing bids on too.

**Mend.** The client itself notes the first rule that it meets under each name (`known_rule.rs`), and signs nothing under another until the owner accepts that by its hash. That covers the agent, `bidder`, the phone and the library.
An earlier release's folder has no note, but has pad keys of the lost deployment. It is asked about any rule that was deployed after that loss and that it has never used, and that rule gets no standing bids.

**Cost.** One more small journal, and one sync when a folder first joins a cluster. An earlier release's folder is asked, and loses the lost rule's standing bids, even if the very same rule is deployed again.
A folder that has never met the lost rule, such as one made anew from the key, has nothing to compare with.

**Tests.** `a_configured_name_keeps_to_the_rule_that_it_stood_for`, `so_it_does_for_an_agent_on_an_earlier_releases_folder` and `a_folder_that_never_noted_its_rule_passes_on_no_standing_bid`. `it_keeps_the_standing_bid_of_a_rule_that_is_kept` is the control.
