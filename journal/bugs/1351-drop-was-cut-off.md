# *Drop* and *Pass* were cut off on a phone

**Found by** an independent test of the phone's page.

**How it showed.** At 320 to 430 px the second button was a "D" or a sliver.

**Cause.** Both buttons shared a cell of a third of the row.

**Mend.** The answer, the offers and the profile each take the row's whole width.

**Test.** "An offer shows all of its bids, and both answers fit a narrow screen" in `crates/wasm/browser/mishaps.test.js`.
