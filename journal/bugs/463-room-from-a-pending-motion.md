# A motion that was only pending made room for another (finding 163)

**How it showed.** In a test written after the independent attack on the mend of [finding 146](446-several-deployments.md). An operator refused a limit with which a worker of 8,192 MiB could be asked for 10,923.
It approved the same limit while another, which lowered that quota, was pending.

**Cause.** The operator judged two outcomes: that none of its pending motions is enacted, and that all are, in one order. But a motion that frees room may never be enacted. Two cheaters can often decide that.

**Mend.** Pending revocations and retirements count for nothing. The deployments, admissions and listings are judged with no pending limit, with each one alone, and with all, and the dearest outcome counts (`control::room`).
A mixture of some among three or more pending limits is not tried. An operator can have limits pending for different places in a deployment's sequence only while it lags in the log, or if its administrator makes them by hand.

**Test.** `a_pending_limit_that_lowers_quotas_makes_no_room` in `control`.

**Cost.** An operator that has yet to see a lowering enacted withholds its approval of an admission that needs the room.
