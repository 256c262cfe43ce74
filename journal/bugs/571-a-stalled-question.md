# One stalled question held up all later clicks (finding 271)

**How it showed.** An independent tester had a relay swallow the page's requests for one second. A withdrawal that was clicked 8 s later had not been sent after another 20 s, while the page said "7 of 7 operators". The bid won, in 2 runs of 2.

**Cause.** Since the mend of 256 the page asks for one serial at a time, and it waited 90 s for each.

**Mend.** A question that has no answer after 5 s is asked anew, up to 18 times in all. So a click still outlasts a pause of the agent of 90 s.

**Test.** `a question that stalls is soon asked anew, and loses no click` in the browser tests, which failed before. In one run of the tester's script the bid was now withdrawn, and did not win.

**Cost.** Each stalled question still holds up later clicks for 5 s. On a path that always takes longer than that to answer, no click is sent, and the page says so.
