# A load that had ended seemed to run again

**Found by** an independent test of the page.

**How it showed.** *Post again* on a cancelled load gave a green message, and it never ran.

**Cause.** The request was a repeat, which changes nothing, and the page did not read the answer.

**Mend.** The answer notes rows that are loads which have ended, and the page and `shipper add` show that. *Post again* gives such a load a new reference, and refuses one that is live or awarded.

**Test.** `crates/agent/browser/postings.test.js`.
