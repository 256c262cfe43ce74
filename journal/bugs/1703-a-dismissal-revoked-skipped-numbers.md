# A dismissal revoked a party that no registrar had numbered (finding 1703)

**How it showed.** An independent test of protocol 13 and the rolling upgrade found it. A successor's registrar had `--first-number 200000`, and had admitted nobody. Dismissing the first version's with `--revoke-from 100000` also revoked the administrators' `carrier-123456`. The mend of 1362 had brought this in.

**Cause.** All numbers below the highest `next_number` of any version counted as given out, but an appointment moves that too.

**Mend.** A dismissal reaches up to the last account below the version's own `next_number`. Above that it takes only accounts, and none that has its number from a bare key. Under protocol 12, whose rule must stay, the command refuses a dismissal that would reach further.

**What else we looked at.** Noting who gave out each number would be exact, but the ledgers of protocol 12 lack it. So an account's key that the administrators admit under a skipped number still passes for a registrar's. Sparing every bare key would have changed what the documented command does.

**Cost.** A dismissal decodes the record of each party above the last of its own.

**Test.** `a_dismissal_spares_the_numbers_that_an_appointment_has_skipped` (cli).
