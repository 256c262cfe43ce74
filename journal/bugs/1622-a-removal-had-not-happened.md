# A removal was said to have happened already, and had not (finding 1622)

**How it showed.** An independent test of the clients found it. A device was added while `remove-device` waited for the recovery code. The command then failed with "it has already happened".

**Cause.** It read the record before the code, and passed on the ledger's words for a revision that is taken.

**Mend.** The commands read the code first. If another change still comes between, they, the agent and the phone say just that.

**Test.** `a_removal_is_made_although_the_account_changes_while_it_waits_for_the_code` (cli).
