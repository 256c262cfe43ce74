# A late administrator failed, and proposed to fill the budget again (finding 1367)

**How it showed.** An independent test of governance found it. The sixth administrator's `admin registrar` timed out once the registrar had accepted somebody, and left an approval of a second motion.

**Cause.** The command compared its budget with what was left. The same words are documented both to name a registrar and to fill its budget again.

**Mend.** Under protocol 13 the ledger notes who approved each appointment. An administrator who asks for the last one, and had no part in it, is late: it is told so, with exit code 0. One who had a part asks anew, as before. `--refill` says that for anybody.

**What else we looked at.** Asking for `--refill` always is simpler, but would have made the documented command do nothing. The log has the approvals too, but only the part since the last snapshot is cheap to read.

**Cost.** Up to seven digests in the ledger for each appointment. For an appointment of protocol 12, see 1704.

**Test.** `a_late_administrator_fills_no_budget_and_five_who_ask_again_do` (cli).

**Ended** by [format 13](../2340-one-break.md), which runs no earlier protocol and serves no earlier client.
