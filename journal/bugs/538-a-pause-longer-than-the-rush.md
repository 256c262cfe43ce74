# With a short period, the pause before a resend could outlast the rush (finding 238)

**How it showed.** It was a lead, which a developer showed in the simulator. The period was 12 s, so the rush was 6 s. A sheet was sent 13.5 s before the close, and its first three sendings were lost. The last loss was 7.5 s before the close.
The fourth sending came after the close, and the bid was refused as late.

**Cause.** The pause doubles up to 8 s. `protocol::timing` asserts that this fits the longest rush, of 15 s, but a period under 30 s has a shorter one.

**Mend.** The longest pause shrinks with the least time of the calendar that the client believes, down to 2 s (`timing::resend_max`). Questions, such as that for a reservation, had the same flaw with 4 s, and wait half as long as a sheet at most.

**Test.** `a_sheet_is_sent_again_within_the_rush_of_a_short_round`, in `crates/client/tests/bidder/resending.rs`, fails without the mend. No test shows the pause of questions.

**Cost.** With a period under 30 s, a bidder repeats itself more often to a cluster that is merely busy. With one under 4 s, the first pause of 2 s is still longer than the rush, as is the shortest outage that moves a close.
