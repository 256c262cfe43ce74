# The same `admit` made two motions (finding 1955)

**How it showed.** An independent test of the operator's tools found it. Three administrators admitted a role's 64th member. Another admission was enacted, and two more gave the first command. Neither motion got five approvals.

**Cause.** The motion holds the default quotas of the moment, which change when a role outgrows its share.

**Mend.** A separate administrator's command also works out the motions that it would have made under [earlier defaults](1952-default-quotas-pass-for-chosen-ones.md). It joins the waiting one with the most approvals, if that still fits. It knows them by their ids alone, so a cheater cannot put in a quota of its own making. A motion with fewer than three approvals could be the cheaters', and is joined only within a factor of two of today's default. The next `admit` cuts the share anew.

**What it does not cover.** If the earlier motion no longer fits, or its defaults cannot be worked out again, those who made it must repeat the command.

**Test.** `the_same_admission_is_one_motion_though_the_role_outgrows_its_share_meanwhile` (cli).
