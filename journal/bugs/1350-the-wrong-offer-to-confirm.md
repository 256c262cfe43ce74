# *To confirm* showed an offer that did not count

**Found by** an independent test of the phone's page.

**How it showed.** With $2,900 in slot 0 and $1,500 in slot 1, the row said "$2,900.00 and 1 more". The carrier confirmed, and was awarded $2,320.

**Cause.** The row had the board's summary: the first field of the first slot.

**Mend.** It shows every offer that may count, with all its fields. Only the rule knows which one does, since that depends on the shipper's secret terms.

**Test.** "An offer shows all of its bids, and both answers fit a narrow screen" in `crates/wasm/browser/mishaps.test.js`.
