# The first forgery ends the reading

**How it showed.** Before its first bid, a process asks the operators for its own sheets. One cheater answered first, with 200,000 forgeries. That cost the
bidder 10 s by the simulator's meter.

**Cause.** The client passed over a forged sheet and checked the next.

**Mend.** It stops reading from an operator at the first sheet that is forged, is not its own, or is out of order. A cheater thus costs it one check of a
signature, besides those of its own sheets.

**Test.** `nor_does_a_frame_that_is_full_of_them`, in `crates/client/tests/bidder/forged_sheets.rs`.

**Cost.** None.
