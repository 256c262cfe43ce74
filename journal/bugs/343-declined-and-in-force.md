# 43: All were told "declined", and the schedule took effect

**How it showed.** A schedule that put a close off had its five approvals, and the window's first seals reached the log before it. All seven administrators were told that it was
declined. It landed after the last seal, was valid again, and took effect: in 19 of 40 seeds, with no fault.

**Cause.** A node declined a motion for any reason of the ledger's, also one that would pass, and also after it had signed. And an administrator took three such answers for the
motion's fate, although they might be only those operators' own objections.

**Mend.** The ledger tells `Invalid`, which no later entry can undo, from `NotNow`: a window that is being sealed, a capacity that is full, a party that is not admitted yet.
A node that has signed waits out a `NotNow`, and submits the motion again. A node that has not signed answers `Refused`, which speaks only for itself, and refuses the repeats of
that attempt too. The administrator says "declined" when the ledger rules the motion out, or when five have refused, and otherwise says that others can still enact it.

**Tests.** In `control`: `a_schedule_at_the_close_takes_effect_exactly_if_five_approve_and_none_is_told_otherwise` and
`an_attempt_that_was_refused_for_now_is_not_approved_when_its_repeat_arrives`. In `protocol`: `what_a_later_entry_can_allow_is_not_called_invalid`.

**Cost.** A schedule that is approved just before a close is enacted just after it, and `admin` then says that a window has closed meanwhile. If three or four operators refuse,
`admin` waits two seconds for the others before it reports that.
