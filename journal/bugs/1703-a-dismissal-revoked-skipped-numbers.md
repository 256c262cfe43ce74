# A dismissal revoked a party that no registrar had numbered (finding 1703)

**How it showed.** An independent test of protocol 13 and the rolling upgrade found it. A successor's registrar had `--first-number 200000`, and had admitted nobody. Dismissing the first version's with `--revoke-from 100000` also revoked the administrators' `carrier-123456`. The mend of 1362 had brought this in.

**Cause.** All numbers below the highest `next_number` of any version counted as given out, but an appointment moves that too.

**Mend.** A dismissal takes only accounts, and none that has its number from a bare key or from `admin admit`. The ledger notes the latter from protocol 13 on. Under protocol 12, whose rule must stay, the command refuses a dismissal that would reach a bare key.

**What failed.** The first mend still reached every party up to the version's own last account, and took any account's key for a registrar's.

**What remains.** An account's key that administrators admitted under protocol 12, with a number that a registrar could have given. That ledger is the same as if a registrar had given it.

**Cost.** A dismissal decodes the record of each party from its number on. A bare key among those now takes `admin revoke`.

**Test.** `a_dismissal_spares_the_numbers_that_an_appointment_has_skipped` (cli), and `a_dismissal_revokes_no_key_that_the_administrators_admitted` (protocol).
`a_dismissal_spares_an_account_that_was_admitted_under_protocol_12_too` (protocol) is expected to fail.

**Ended** by [format 13](../2340-one-break.md), which runs no earlier protocol and serves no earlier client.
