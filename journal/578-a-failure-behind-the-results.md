# A failure is reported nowhere while the page shows results (finding 278, open)

**How it shows.** An independent tester of the mend of 270 clicked "Withdraw" and then "Results". The withdrawal was refused, nothing visible said so, and the bid won.

**Cause.** A failure goes to the top of the page only if its form has been removed. That tab only hides the form.

**What is left to try.** No mend has been built. The page could ask whether the form is visible, or show every failed change at the top.

**Test.** `expected to fail: a withdrawal that fails is reported while the results are shown`, among the browser's tests.
