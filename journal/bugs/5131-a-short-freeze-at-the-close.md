# A short freeze at the close lost a timely bid

**Found** by reading, when [arrivals were first timed](../4000-when-a-sheet-came.md#what-is-left). A review of the design found the same for a cut of 1 to 2 s.

**How it showed.** Two operators were down, and three more workers were stopped from 1.25 s before the close until 0.35 s after it. A bid that was sent at the start did not count, and the shipper got the carrier's earlier one.

**Cause.** The kernel knows only when a link's latest bytes came, and the thread that notes the earlier ones stood still too. A gap of under 2 s was no outage.

**Mend.** [Five must receive in the last second](../5130-five-must-receive-in-the-last-second.md), or the close moves.

**Tests.** `verify/scenarios/5131-a-short-freeze-at-the-close.sh` fails on the last release. `last_second` has tests in `intake`, in the lab and among the models.

The host's test of a process that stands still was expected to fail, and no host can pass it. It now asserts what the host does owe: that no late frame passes for timely.

Three tests in `intake` lose all messages for a second just before the close, and require that the sheet counts with no move. Such a silence now moves the close. So they say that the workers lag, and keep their timing and their assertions.
