# A second review of the tests that changed in the bug round

An independent reading compared 6ad3ed5f with 79d54110. Of each test, model and planted bug that was changed or deleted, it asked whether what replaces it is as strict.
It built and ran nothing. No seed's number or time limit has changed. The table names each change to a fault's timing or workload.

## Tests

| test | change | verdict |
| --- | --- | --- |
| `a_round_that_no_survivor_has_stored_…` | Deleted. The lab's `no_round_is_forgotten_…` takes its place | The old one removed records afterwards, which this mend cannot answer. **Weaker:** the new one never refounds. **The mend has a gap too:** `may_ack` looks only at its own shard, so nothing holds a close for the last rounds of a shard that has ended |
| client `…although_the_sheets_come_late` | They come after 10 s, where they never came | No client could pass the old one. **Weaker:** one that signs unread after 11 s passes. A case in which they never come, and nothing is signed, is missing |
| `an_offer_whose_round_is_void_…` | The survivors' disks go back to before the offer | The same assertions, and `cut_rounds` has the old fault. **Narrower:** under a rule with state, honest survivors still void an offer whose record they hold, and it no longer covers that |
| protocol `golden.txt` | 36 vectors of the snapshot grew by 122 bytes | The old types keep their parts. **Weaker:** no vector pins protocol 12's snapshot by itself. `an_image_of_protocol_12_…` compares the code with itself. `Reply::Clock` changed too, but was never released |
| `upgrades/upkeep.py` | Drops `admin circuits` and `admin release` | The log should now move the loaded deployment by itself. **Weaker:** only the idle one is checked to have moved. It has not been run since |
| `upgrades/rolling.py` | Its next release drops this one's marks | Right, and the patterns fit all five marks. The same faults and checks. Not run either |
| `six_operators_renew_…` | Three ask, where six did | A harder case, **but the old workload was not wrong**, and should stay beside it |
| worker `a_false_record_is_never_adopted_…` | The two true holders are cut off for 2 s | As strict. A worker takes whoever answers first, as it always did, so the old one met a false copy by luck. The seed and the assertions are the same |
| intake `three_witnesses_whose_proposals_never_agree_…`, `nor_do_they_…` | The slow clock errs by 4 s, not 8 s, and another is 4 s fast | As strict. The old ones asserted the bug. Their clocks are in a test that demands the move and five seals |
| `folders_with_other_standing_bids_…` | 3,000 orders of turns. Saved withdrawals are seen | Stricter. No way of choosing could pass the old one |
| `the_published_stage_of_an_open_round_…` | Closes again only what is open again | As strict |
| client `overload`, `power_cut`, `cold`; lab `overload`; control's damaged snapshot; scenario 1375; other expected failures | They lost that mark | The same faults and limits |
| the simulator's links, the lab's blackout | They say whether a frame was acknowledged | The same losses and delays |
| cold-store | An error of a read is no loss. The scrub's test keeps the cursor itself | The old assertion was finding 1855. Stricter: new tests cover bad sectors and the stored cursor |
| `each_bad_sheet_gets_its_reason_…`, `each_saved_bid_can_be_withdrawn_…` | Bids fill the quota; real sheets under protocol 13 | As strict. Intake still tests the limit on withdrawals |
| `nor_does_a_version_of_a_workload_…`; the tests of a stolen device | A refusal is expected; the owner's bid is saved | Right. The old version cannot be signed, and the old refusals were the bug |
| `lost_successors`, `clicks.test.js`, scenario 1634, the model `disaster`, the warnings of wraps | More cases and refusals | Stricter |
| the loads' successor | Deployed with `--any-network` | Those tests are not about the network |
| twelve planted bugs | Moved with their code | Each plants the same mistake, and names the same test |
| the fingerprints | CI checks them | **The pinned file is unchanged, though the circuits are new** |

Since then, the weaker tests have got back what they lacked, though `upkeep.py` has still not been run. The mend's author finds no gap for an ended shard, since the ledger waits for its vouchers.
Tests that changed after 79d54110 have had no second reading: those of [1464](bugs/1464-changes-side-by-side.md), [1465](bugs/1465-open-rounds-on-a-slower-network.md) and [1880](bugs/1880-a-busy-machine-passed-for-a-network.md), and those of the undone mend of 1323.

## Three arguments

| entry | verdict |
| --- | --- |
| [1424](bugs/1424-a-poster-can-steer-a-tie.md) | The proof holds for numbers from 0. **It does not show that no mend exists:** the entry's own random start is one, and was not built. `RULES.md` says "count from 0" of a workload's `auctions.csv`, and knows no postings. P62 asks only for their order. What was built is a numbering from 0, which the proof already rules out. So this is a trade against programs that assume 0 |
| [1471](bugs/1471-refused-below-a-strict-quota.md) | **It does not hold.** It assumes that a hidden sheet can come out until the close. Party seals already prevent that: five lists cover every saved sheet, and the rest are struck. A new process could have its earlier draws sealed so, with lists that count only if their sheets are shown, and get back every row that is in none. That costs entries in the log and a new rule, and has not been tried. The argument also says nothing of colliding uploads |
| [1412](bugs/1412-overdrawing.md) | It holds. The client signs in one place, and sends nothing undrawn. **It leaves out rule AC9**, by which two keys now draw in one round. `Reservation::is_of_party` provides for that, but no test of later keys has a strict quota |
