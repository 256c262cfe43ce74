# A worker that had closed by an old schedule hid an outage (finding 231)

**How it showed.** An independent tester of the core killed one control node, had the administrators put a close off, restarted a second operator's worker, and had two more workers down in the rush.
A bid that was given 8 s before the close was refused, no close moved, and a dearer carrier won. Nobody cheated.

**Cause.** The first worker never heard of the new schedule, and closed at the old time. [The mend of 182](482-no-common-range.md) let any worker that had closed say that it was able to take bids. So it counted as the fifth, though it granted no range that a bidder could use.

**Mend.** That exception is gone. A worker that has closed judges itself as any other does.

**Test.** `also_if_one_of_them_has_closed_by_an_old_schedule`, in the lab's `outages`, fails without the mend. The tester's script now moves the close, and the cheaper bid wins.

**Cost.** A worker that has yet to close cannot count on a closed one whose disk hangs or whose ledger lags. If it needs that one for a quorum, it waits, as the agreement would have to anyway.
