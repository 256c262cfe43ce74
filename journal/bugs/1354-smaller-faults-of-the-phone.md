# Smaller faults of the phone's page

**Found by** an independent test of the phone's page. The tests are in `crates/wasm/browser/mishaps.test.js` and `crates/agent/browser/absences.test.js`.

| how it showed | cause | mend | test |
| --- | --- | --- | --- |
| After a lock of 85 s the board was empty for 25 s | Four locks of that length did not show it again. But the page first asks for a stale round, and asked for no other until that request had ended, which can take 20 s | Each window has requests of its own | "A listing that never comes does not keep the next round's board empty" |
| A role that does not exist was accepted, and only *Erase* got out of that | Operators tell a stranger nothing of a rule, so the page cannot know its roles | The waiting screen names the role, and has *Change the application* | "An application for a role that does not exist can be changed" |
| A bid past the quota of sheets stayed pending, with no alert | Only a final refusal was told, and that comes after the close | The list marks it `is_objected_to`, and the page tells of it at once | "A bid beyond the quota is announced" |
| Stored awards could not be opened with no operator in reach | No view started before the rule had been fetched | The awards are shown without it | "Stored awards can be read with no operator in reach" |
| Their dates were cut off | A third of 320 px is too narrow | Two columns there | The same |

## With closes by hand, an award was dated when the agent read it

Neither the log nor a result had the time of such a close. Now each seal states its signer's clock, and the head has the median of five. Two cheaters can only choose among times that lie between honest clocks.
It costs about 12 bytes in each seal, ack and head. The same time ends a load that has expired.

**Tests.** `an_award_of_a_round_that_was_closed_by_hand_is_dated_by_that_close` and `a_load_whose_time_is_past_expires_with_its_shipper_away` (cli), and `two_false_clocks_do_not_date_a_close` (protocol).
