# Editing `exchange.json` moved every phone to another rule

**Found by** a reading of the phone's code, in an independent test.

**How it showed.** The site's host put a successor's name into the file. At its next opening each phone bid under the new rule, whose changes its owner had never seen.

**Cause.** The page took the rule's name from the site at each start.

**Mend.** It stores the name under which it is first welcomed. From there only the owner moves it: by accepting a successor, or by a link in the footer if the site names an unrelated rule.

**Cost.** A phone of the last release stores the name at its first opening under this one.

**Test.** "A phone keeps to its rule until its owner accepts the one that the site names" in `crates/wasm/browser/mishaps.test.js`.
