# A failure was reported nowhere while the page showed results (finding 278)

**How it showed.** An independent tester of the mend of [270](570-a-complaint-that-nobody-saw.md) clicked "Withdraw" and then "Results". The withdrawal was refused, nothing visible said so, and the bid won.

**Cause.** A failure went to the top of the page only if its form had been removed by then. That tab only hides the form. A form could also be removed a moment after the failure had come, and take it along.

**Mend.** Every failed request for a change is shown at the top until it is dismissed. The one exception is a wrong value whose form is not hidden.

**Tests.** `a withdrawal that fails is reported while the results are shown` and the one after it, among the browser's tests. Both fail without the mend. In one run of the tester's script the complaint was now visible, after the close too.

**Cost.** Most failures are shown twice, and must be dismissed. What the operators refuse once the agent has signed it is no failed request: it shows as `refused` in the list of bids, and not at the top.
