# `post-file` looked back one round, and asked about no dates

**Found by** a review of the documented limits.

**How it showed.** An old file was posted again with no question once two rounds had passed, and so was one whose pickups were past. An agent looked back only as far as its own archive went.

**Cause.** The command had a guard of its own, which was weaker than the agent's.

**Mend.** That guard is gone. Both use `postings::doubts` and [the history of references](1401-a-new-folder-reposts-what-has-ended.md). In an outage the agent goes by its own sheets only for the rounds that still take bids.

**Cost.** `post-file` needs `--unusual` for past dates and zeros.

**Test.** `loads::references::so_does_the_command`, and the end of `slips::requests::a_dry_run_is_refused_as_the_real_request_is_and_keeps_nothing` (cli).
