# A load board from types alone

Tried as a new user would, the page could not be traded on: a lane was "shipper-3, 1,939 miles", and a slipped digit went out without a question. It had to stay the same for every rule.

**Filters** follow a parameter's type: a range for numbers and dates, a part for strings, and a choice for the rest. A standing bid has the same limits, so a search becomes one with a button.

**Kept searches** are in the party's folder. A browser's storage belongs to a port, which changes at each start, and would not reach a phone.

**Names** are the party's own file. In the log they would be one more thing for administrators to agree on and for a newcomer to imitate. The price is that each party keeps its own list.

**A price far from the others.** Loads run from 100 to 3,000 miles, so a band around all of a carrier's prices lets $240 pass for $2,400. The page tries each numeric parameter as a scale, and none, takes
the one under which the other bids agree best, and asks beyond a factor of 3, which is about halfway to a slipped digit. With one or two other bids it asks only if every scale says so. Only amounts with a currency sign are judged.

**Spreadsheets.** Passing over unknown columns has a cost: `withdrawn` for `withdraw` would silently repost a load, and `reserve` for `terms.reserve` would post it without terms. So a column that is near the name of a missing one is refused.
Spreadsheets also rewrite dates and amounts in the user's locale. `3/4/2027` and, between semicolons, `2,400` each have two readings, and are refused unless the file settles which.

**What failed.** A handler for Escape returned `false` for every other key, which a browser takes as "cancel": no one could have typed a bid. Filling in a box by script sends no key, and would not have shown it. The test of a carrier's day uses
only the keyboard, and caught it at once. At 1,280 pixels the award was cut off at the table's edge, which only a screenshot showed.
