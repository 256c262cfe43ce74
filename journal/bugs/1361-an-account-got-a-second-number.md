# An account got a revoked party's number, and won its own load (finding 1361)

**How it showed.** An independent test of governance found it. In a successor, `carrier-100001` applied as a shipper, and became `shipper-100000`.

**Cause.** The successor's registrar began at the first gap in its own parties, and knew an account's number only if it lay between its own first and next numbers. A registrar that was named again with a higher `--first-number` had the same fault.

**Mend.** A new number is one that no version of the line has used. An applicant keeps the number that it has in this version or any other (`ledger::accounts::numbers`), and is refused rather than given a second.
An account that has two numbers already has one again in the next version. A party whose number the administrators chose still gets a registrar's number in a further role, since its own may be meant for somebody else there.

**Cost.** It is part of [protocol 13](1360-a-revoked-account-came-back.md).

**Test.** `no_number_is_given_twice_and_an_account_keeps_its_own` (protocol), and `a_successors_registrar_gives_no_number_twice_and_lets_nobody_back_in` (cli).
