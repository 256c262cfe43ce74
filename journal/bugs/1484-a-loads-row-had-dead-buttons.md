# A load's row had buttons that were always refused

**Found by** a review of the documented limits.

**How it showed.** Under *My postings*, a load's *Change* and *Cancel* were refused. *Results* counted confirmations as bids, and the form suggested no reference until its list had loaded.

**Cause.** The page did not know which postings were loads, or which inputs were answers.

**Mend.** The row has only *Cancel*, which cancels the load. Answers are left out of the bids. The form suggests a reference at once, and corrects it when the lists come.
The time that the page takes to open with 50,000 postings is as it was.

**Test.** `crates/agent/browser/postings.test.js`.
