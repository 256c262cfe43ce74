# An answer that never left was called given

**Found by** an independent test of the phone's page.

**How it showed.** Offline, a carrier confirmed an offer or withdrew a bid, read "Confirmed" or "withdrawn", and closed the page. The load was dropped, or the bid won, and no alert came.

**Cause.** The words went by the last thing signed, whatever its status. And the page told of a refusal only if it came while that round was on the board.

**Mend.** Those words are used only for what is saved. A bar over every view counts what is pending. The page also follows the last rounds in which the folder has signed until all is settled there, and tells of each setback, also one from before it was opened.

**Cost.** A new tab tells of the last rounds' setbacks again.

**Test.** "A withdrawal and a confirmation that never left are not called done, and are told of" in `crates/wasm/browser/mishaps.test.js`.
