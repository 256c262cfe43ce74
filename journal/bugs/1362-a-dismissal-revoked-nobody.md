# A dismissal reported success, and revoked nobody (finding 1362)

**How it showed.** An independent test of governance found it. In a successor, a party bid on after `admin registrar --dismiss --revoke-from` had named its number.

**Cause.** The ledger revoked up to the successor's own next number, which stood at [a gap](1361-an-account-got-a-second-number.md). The command did not look at the result.

**Mend.** Under protocol 13 the range ends at the last number of the whole line. The command, and `admin approve`, then read the log, revoke whoever is left with a motion each, and wait until that is in force. It says so if the range has no party.

**Test.** `a_dismissal_revokes_the_parties_that_an_earlier_version_numbered` (protocol), and `a_successors_registrar_gives_no_number_twice_and_lets_nobody_back_in` (cli).
