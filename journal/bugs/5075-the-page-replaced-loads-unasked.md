# The page let a file undo later changes and its deadline

**Found by** an independent test of the shipper's page.

**How it showed.** A file was uploaded again, and a lowered reserve went back up. "Repeat until" had emptied itself, so its loads then ran only once.

**Cause.** The page always asked for its preview with `replace`, and sent with it if a note had certain words. That note came for equal rows too. It cleared the span after each upload.

**Mend.** The page gives `replace` only after the agent has named the rows that differ and the user has agreed. The span stays.

**Tests.** "a file that is sent again keeps its deadline, and undoes no later change" in `postings.test.js`, and "neither a file nor the form replaces a load unasked" in `clicks.test.js`.

**Left.** A second reader found two browser tests weaker. None now sees "posting refused", or the words for a change that came after the award, and one no longer goes back from the preview of a file that is sent again.
