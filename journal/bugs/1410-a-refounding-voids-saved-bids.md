# A refounding voids the open rounds' saved bids

**Mended** for up to four faults, since [the same cluster now goes on](../2320-the-same-cluster-goes-on.md). What follows is how it stood before. Its argument about five faults still holds, and is in the threat model.

**Found by** a reading of the limits against the promises.

**How it shows.** After three or four lost disks, the bids and postings of the open rounds are void, although some survivor has each saved sheet. Bidders are told, and must bid again.
The published stages of a round whose last stage was not agreed were void too, and got a second result.

## Published stages: mended
Rule G11 keeps such a round, and *cuts* its later stages. The ledger notes each for good, control nodes keep its place in the chain of heads, and workers call it [lost](1721-a-lost-record-stops-postings.md). No type changes its bytes.

| design | why, or why not |
| --- | --- |
| Open only the later stage anew | It takes a genesis and an epoch for each window, where both go by rounds, and so a new format |
| Run the later stage with no bids | Cheating survivors and the lost machines may have run it unseen, under the same pads. The model finds a mask on two values |
| Publish it as empty, and compute nothing | In that case two heads hold under one genesis. A carrier has an award that its shipper sees dropped |
| Sign nothing for it | Chosen. A hidden result stays the only one, and nobody takes the stage for one without awards |

**Cost.** The round's loads become `unknown`, where they were `held`, and run again only under new references. Standing bids count their bids there as won. An agent of 8ac24a05 waits at the stage that is cut until it is upgraded.

**Before protocol 13** a cut raises the protocol, so every operator must upgrade before it joins such a plan.

**A rule with state is stopped at the cut.** State is written only by a round's last stage. To go on from the state before the round would be right for some rules, and wrong for one whose first stage awards what its last one debits.
It would be wrong for any rule if a cheating survivor hides that the last stage ran. A plan cannot tell these apart, so it declares the loss of the state, and each signer must name the rule.
That costs such a rule its state in every disaster between two stages. No example has both stages and state.

## Saved bids and postings: the attempt
Commit 3300220a leaves the open rounds open, under their old genesis and seeds, with the survivors' books. That takes nine lines, since recovery after a power cut does the rest. On real processes:

| test | as released | the attempt |
| --- | --- | --- |
| A saved bid counts | fails | holds |
| A published stage stands | fails | holds |
| A bid stays withdrawn although one survivor hides the withdrawal | holds | **the withdrawn bid wins** |

By the model in `disaster.rs`, old seeds also put one pad on two values if the old cluster has cleared that round unseen. We undid the attempt, since it trades a declared loss for a wrong winner and a leak.

## Why no plan can do it
A withdrawal is saved by five operators. Let those be the four that are lost and one survivor that cheats, or the three that are lost and two. The cheaters report their disks as they were just before.
The reports are now the very same as if all were honest and the bid still stood. So a plan that counts the bid in the one case counts it in the other.

The same five can agree and clear the round. A plan that keeps its bids then clears them a second time, beside other bids. Two results tell more of a bid than the rule releases, however fresh the masks,
and a load is awarded twice without its shipper's doing. `verify/models/tests/open_rounds.rs` tries all 512 plans for one bid: some are right if the survivors are honest, and none if one may cheat.

| other designs | why not |
| --- | --- |
| Old sheets under their old pads, and outputs under new seeds | No mask is used twice, but both arguments hold |
| The client signs its old values again by itself | It does not know whether the round was cleared while it was away, or what its party has withdrawn from another folder |
| Keep the bids if five operators report | Two cheaters could then hide nothing. But with five disks there is no need to refound |

**A second reading** found that the argument holds. It shows that no plan is right both with honest survivors and with a cheating one, and not that honest ones' bids cannot be kept. So this is a choice, of a declared loss over a silent wrong winner.

It covers postings. One in a window that is not agreed can be withdrawn just as a bid can. One in an agreed window is final, but its terms, their withdrawal and its auction's clearing are all in an open round.
With its terms, it could be awarded after it was cancelled, or a second time. Without them, it is not what its shipper posted.

Five that sign a result can hide it in the same way, so nothing mends the voiding of results by a cheating survivor either.

**Tests.** `disaster::open_rounds`, `disaster::confirming` and `disaster::hidden` in the command's cluster tests.
