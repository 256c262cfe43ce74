# The registrar could not tell whose account it was

**Found by** an independent test of the staff's pages.

**How it showed.** A suspended carrier applied under a new name and number, and the review showed only those. A suspension took a party's number, which the page could not look up, and took effect on Enter.

**Cause.** The review fetched the account and showed only its revocations. The page had no search.

**Mend.** The review shows the former name and number, suspensions, and other accounts whose numbers have the same digits. The page finds a carrier by name, number or party, and suspends it only on a click beside its company.

**Test.** "a registrar accepts only what it ticks, and suspends a carrier" in `staff.test.js`.
