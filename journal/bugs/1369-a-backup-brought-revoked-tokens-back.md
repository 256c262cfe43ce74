# A backup brought revoked tokens back (finding 1369)

**How it showed.** An independent reading of the agent found it. The manual admitted that an old `tokens.json` lets a dismissed colleague read and send bids again.

**Cause.** Nothing told the agent that the file was a copy.

**Mend.** `tokens-in-force.json` lists the tokens that work, together with the time at which that very file was made. No copy keeps that time, and every change makes a new file. Tokens that it does not vouch for are *held* until the owner resumes or replaces them.

Two restores are still not seen: a snapshot of the whole file system, and a whole folder that the previous release left, which has no such list. Seeing those would take the operators' word, and a token must work while they are down.

**Cost.** After a folder is moved to another disk, its owner must resume each token.

**Test.** `no_backup_brings_a_revoked_token_back` (cli).
