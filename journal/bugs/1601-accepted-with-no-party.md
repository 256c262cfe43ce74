# An application was called accepted, and had got no party (finding 1601)

**How it showed.** An independent test of governance found it. `registrar accept` printed `accepted` with no parties, and exited with 0, for an account whose role the budget lacks.

**Cause.** The ledger took the account's new record, and passed over each role that it could not admit.

**Mend.** Under protocol 13 it refuses an application that leaves its account without a party. The command also fails for an account that has none here, or only revoked ones.

**Test.** `an_application_is_called_accepted_just_if_its_account_can_bid` (cli).
