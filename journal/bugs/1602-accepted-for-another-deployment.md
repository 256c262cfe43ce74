# An application was called accepted, because another deployment had accepted it (finding 1602)

**How it showed.** An independent test of governance found it. `registrar accept` printed `accepted` with no parties.

**Cause.** So that it can be repeated, the command took it for success that the account had the application's record.

**Mend.** It also checks that the application names its deployment.

**Test.** `an_application_is_called_accepted_just_if_its_account_can_bid` (cli).
