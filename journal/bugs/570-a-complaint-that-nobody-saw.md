# A refused withdrawal was reported nowhere (finding 270)

**How it showed.** An independent tester clicked "Withdraw" while the agent was paused, and then the next auction. The agent refused the click, the page said nothing, and the bid won, in 3 auctions of 3.

**Cause.** The complaint went into the click's form, which had been thrown away. So did any other failure, and so it was after a new window had opened.

**Mend.** A failure whose form has gone is shown at the top of the page until it is dismissed. It names its round, and its auction and slot unless it is an upload's.

**Test.** `a withdrawal that fails is reported although another auction has been chosen` in the browser tests, which failed before. The tester's script now finds the complaint in 3 auctions of 3.

**Cost.** None. A complaint that has come while its form was there still goes with that form.
