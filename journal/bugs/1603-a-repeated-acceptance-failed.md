# A repeated acceptance failed once the account had changed (finding 1603)

**How it showed.** An independent test of governance found it. `registrar accept` said "it has already happened", and exited with 1, so a mailbox that is kept could never be run again cleanly.

**Cause.** The account no longer had the application's record.

**Mend.** The command looks the account up, and calls the application accepted if it has all that was asked for. Otherwise it says that a new one is needed.

**Test.** `an_application_is_called_accepted_just_if_its_account_can_bid` (cli).
