# 1994: A worker stayed on a link to a replaced counterpart

**Found by** a sweep of the simulator's seeds at 9dc595e5. Seed 73,002,532 draws the same schedule at f5b439b7, whose log we read.

**How it showed.** With four operators, one worker stayed at `serving 0 of 1` long after the last fault. Rounds went on, and no bidder waited.
The run reported no lost bid, and that worker stored the published record of all 32 rounds. But a stuck run ends before the simulator's last checks.

**Cause.** Two operators had replaced their workers, and the old processes ran on, cut off from their control nodes. One new worker dialled the other operator's old process, which took the call.
A link is dialled again when it breaks or the log shows a new incarnation, and neither happened. So the real successor never got its questions, and a worker on a new disk serves only once a quorum of peers have answered.
The log does not say where a link leads. We inferred that from the one peer whose books never came unasked, and the test below then showed the same stop.

**Mend.** A worker asks each counterpart every 2 s which incarnation of ours it has seen. After 16 questions on one connection without an answer that shows the present one, it dials that counterpart again.
It does not while nearly all are silent.

**What failed.** At first any answer counted. But the replaced process answers too, from its old ledger.

**Cost.** Two handshakes with a counterpart that is paused or behind, after 32 s, and then twice as rarely each time, down to once in 256 s. Frames that wait on those links are dropped, as when a link breaks.

**Not covered.** A worker whose incarnation is older than the replacement cannot tell the old process's answers from the successor's. It needs none of them to go on serving. No run has shown a stop from that.

**Test.** `a_peer_that_has_dialled_a_replaced_worker_finds_the_successor` (lab) stages the links, and depends on no draw. The seed itself was not run with the mend, since it now draws another schedule.
