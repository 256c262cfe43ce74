# A lost sheet is sent again

**How it showed.** A party had one sheet pending over its quota. Its next sheet was lost once on the way, and was not saved after five calm minutes.

**Cause.** A sheet is not sent again to an operator that is still working through earlier ones. Any answer within 2 s passed for such work. The earlier
sheet was repeated every 8 s, as the later one would have been, and its answer always came just before.

**Mend.** An answer to a sheet that the operator had answered before is no headway.

**Test.** `even_while_the_operators_keep_objecting_to_an_earlier_one`, in `crates/client/tests/bidder/resending.rs`.

**Cost.** An operator that is busy only with repeats may be sent one more copy of a later sheet.
