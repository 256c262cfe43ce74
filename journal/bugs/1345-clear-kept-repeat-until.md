# *Clear* kept *repeat until*

**Found by** an independent test of the page.

**How it showed.** After a lasting load and *Clear*, the next posting lasted too.

**Cause.** The form's reset left those two fields out.

**Mend.** It clears them, and so does the upload once its file is taken.

**Test.** `crates/agent/browser/postings.test.js`.
