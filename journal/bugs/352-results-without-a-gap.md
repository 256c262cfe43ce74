# An agent's results have no gap

**How it showed.** A carrier lost all but its key, and never heard that it had won: `results?from=0` began at round 1, and `rounds/0/results` was empty.
A party that does not bid lost its output by a plain kill before its first result.

**Cause.** An agent with no journal began at the round that was open, noted that nowhere, and never went back. Its API served only what its archive had.

**Mend.** Before it serves, the agent syncs the round at which it begins to the client's journal. `bidder results` had the same gap, and does the same.
A window before the one that the agent awaits is fetched, verified and archived when it is asked for, so the stream goes through every window in turn.
`latest_results` is the window before the awaited one, and so the page can turn to earlier rounds too.

**Tests.** `an_agent_that_lost_its_folder_still_tells_of_the_round_that_it_won` and `an_agent_that_is_killed_before_its_first_result_fetches_it_unasked`,
in `crates/cli/tests/cluster/agent.rs`.

**Cost.** The client's journal has a new record, and a first start takes one more sync. A request for a round that is not in the archive needs the
operators, and gets 503 without them.
