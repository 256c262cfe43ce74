# Three finds about loads

**Found by** the independent check (4201, 4202), and by following the upgrade's steps as a new user would (4325).

## Terms were called saved, and the open auction used the old ones (4201)
**Cause.** The agent asked its clock whether the load's auction had closed. If so, it posted the load again with the new terms, for later rounds. But the close then moved.

**Mend.** While the clock is past an auction of the load that is not agreed, the request waits for the operators. It then amends the auction or posts anew, or fails after 20 s.
To send both at once would have been quicker, but the answer would have had two fates.

**Test.** `verify/scenarios/4201-terms-as-the-close-moves.sh`, which showed the bug before.

## A new device lacked one round's events of loads (4202)
**Cause.** By reading: after a long absence a listing's page is left for later, and only the reader of the past made it. Two other paths could note that round as read.

**Mend.** The history alone decides. A round whose listing has no page lacks events, whoever has read its results.

**Test.** `no_reader_is_let_past_a_listing_that_has_no_page_yet`. It tests the history, and the race was not staged.

## A load of 4760f03e was called expired after the upgrade (4325)
**Cause.** Its last posting ran as a load with one run, which hid its draft. So the step that resumes drafts missed it, and the run's end was told as `load.expired`, which frees the freight.

**Mend.** Such a load is listed among the drafts, and resuming it replaces the single run from the next round on. The operators refuse that if the run is awarded.
If it is not resumed, the end is told as `load.held`, under the id and key that other folders give `load.expired`. They have no draft, so for them the load is over.

**Tests.** `a_draft_that_is_resumed_during_its_last_auction_runs_on` and the two after it (cli).

## Smaller ones
- **4329.** The earlier agent queued any number of loads, and resuming more drafts than a round's quota sent none. It now sends what fits, also of the loads that a party may hold, since a refused draft would lose its terms. The rest stay drafts.
- **4203.** Withdrawing everything was called saved although the bids of a closed stage stood. It still withdraws the open stages, and answers 409. A note beside `saved` would not have stopped a program.
- **4331.** A change that an award had overtaken was told as `load.refused`, after `load.awarded`. A receiver that keeps a state for each reference could give the freight away again. The event is now `posting.refused`, since it never says what became of a reference. To leave it out where a load stands would have depended on what each folder had read.
