# An unsaved cancellation read as saved

**Found by** an independent test of the clients.

**How it showed.** Offline, a shipper cancelled a posting. Its row said "saved" for 20 s, no bar came, and after the close no alert said that the load was open.

**Cause.** The list waited for a check with the operators. The bar counted only bids. A posting's setback from before the page was opened was passed over.

**Mend.** The list shows what the agent holds while that check waits. The bar counts postings, and their setbacks are told like those of bids.

**Cost.** A poster's page reads its open rounds' postings more often, from the agent alone. A new tab tells of the last six rounds' setbacks again.

**Test.** "A cancellation that never left is not called saved, and is told of" in `crates/wasm/browser/unsaved.test.js`.
