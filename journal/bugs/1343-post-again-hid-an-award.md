# *Post again* did not say that the load was awarded

**Found by** an independent test of the page.

**How it showed.** An unsold load was posted again and won. *Post again* in its older row asked the usual question, and a second carrier won it.

**Cause.** One doubt, `repost`, covered unsold and awarded references alike.

**Mend.** An award is a doubt of its own, `reaward`, from [the history of references](1401-a-new-folder-reposts-what-has-ended.md). The page puts that question before any other.

**Test.** `crates/agent/browser/postings.test.js`.
