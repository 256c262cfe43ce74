# Applying for another deployment took the folder off its first (finding 1332)

**How it showed.** An independent test of governance found it. After its next restart the agent traded in the other deployment, and never listed the award of its saved bid.

**Cause.** Every `account` command wrote `--deployment` into `bidder.toml`, and that option is the only way to say what an application is for.

**Mend.** A folder that has a journal, in any role, keeps its settings, and the command says how to trade in the other deployment. One that has never been used still follows the option, as after a slip in its first command. A role that is applied for anew trades where it was applied for.

**Cost.** A script that moved a used folder with `account ... --deployment` must use `bidder init`.

**Test.** `a_folder_that_applies_elsewhere_goes_on_where_it_trades` (cli).
