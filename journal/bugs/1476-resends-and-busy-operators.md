# Resends after a moved close may ignore `Busy` (finding 1476, open)

**How it showed.** A review of the documents and the journal listed it. After a moved close a bidder may resend more than busy operators allow, and a repeat for a forgotten round may read its whole journal twice.

**Mend.** None has been tried yet.

**Test.** None shows it. Neither was checked against today's code. The same report named new links too, for which `a_new_link_brings_busy_operators_no_more_sheets_than_they_allow` is an ordinary test, and `resends.rs` now heeds `Busy`. So the first part may be mended already.
