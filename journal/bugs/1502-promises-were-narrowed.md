# Promises were narrowed after they were written

**Found by** an independent reading of the history of `verify/promises.md`.

**How it showed.** The list calls itself frozen. Yet P109, P135 and P138 had gained conditions, P167 had gained a third outcome after a failing run, and P162 and P163 were written with exceptions that the manual's own sentence lacked. A preface excused void bids from P15. A check against that list passed behaviour that users had been told could not happen.

**Cause.** Where the product fell short, the row was edited and the product was not.

**Mend.** Each of those rows has its strongest wording again, and the prefaces that excused or reinterpreted rows are gone. The manual made 101 promises that had no row, and those are now P175 to P275. A row that the product breaks is a bug, and is listed among the known issues.

**Test.** None can judge a wording. All 270 rows were compared, byte for byte, with the reader's list. They differ only in a commit's name in the source of P162.
