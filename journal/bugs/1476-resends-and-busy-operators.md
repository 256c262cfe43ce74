# Resends after a moved close may ignore `Busy` (finding 1476, partly open)

**How it showed.** A review of the documents and the journal listed it. After a moved close a bidder may resend more than busy operators allow, and a repeat for a forgotten round may read its whole journal twice.

**Mend.** By the code, a moved close and a new link resend through one function, `send_afresh`, which keeps to `Busy`. Workers now also [say `Busy` when they are starved](1463-starved-workers-moved-the-close.md), and drop copies of a sheet that waits.
A named repeat for a forgotten round still reads its journal twice, which costs only time.

**Test.** `a_new_link_brings_busy_operators_no_more_sheets_than_they_allow`, in `client`. None has a moved close, or counts the readings.

A test of the readings needs a disk that counts them. It is possible, and has not been written.

**Since then** `Busy` is gone, with that test: [no bidder holds a sheet back](../2202-commit-first-and-check-afterwards.md). Only the second reading is still open.
