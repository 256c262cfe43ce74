# A refounding voids the open rounds' saved bids (open)

**Found by** a reading of the limits against the promises.

**How it shows.** After three or four lost disks, the bids and postings of the open rounds are void, although some survivor has each saved sheet. So are the published stages of a round whose last stage was not agreed,
and those get a second result. Bidders are told, and must bid again.

## The attempt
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

The arguments do not cover published stages, whose bids are agreed. To keep those and open only the later stage anew takes a genesis and an epoch for each window, where both now go by rounds.
That changes the bytes of the genesis and of listings, and so the format. We did not build it.

Five that sign a result can hide it in the same way, so nothing mends the voiding of results by a cheating survivor either.

**Tests.** `disaster::open_rounds` in the command's cluster tests. The two that show the bug are expected to fail.
