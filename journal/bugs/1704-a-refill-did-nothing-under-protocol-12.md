# Under protocol 12, five administrators' refill did nothing (finding 1704)

**How it showed.** An independent test of protocol 13 and the rolling upgrade found it. Five who had named a registrar repeated the command. Each was called late, with exit code 0, and the budget stayed empty. The mend of 1367 had brought this in.

**Cause.** The ledger notes no approvers under protocol 12, and the command took that for "we were not among them".

**Mend.** An administrator is late only if the approvers are noted and it is not one.

**Cost.** For an appointment of protocol 12, 1367 is back: a late administrator proposes a refill and times out, as in the previous release. It takes five to enact that. The log has the approvers, but only until the next snapshot, so reading it would make the command's meaning depend on when it is run.

**Test.** `who_made_an_appointment_of_protocol_12_is_not_late_for_it` (protocol). `who_had_no_part_in_an_appointment_of_protocol_12_is_late_for_it` shows the cost, and is expected to fail.
