# `bidder results` made the agent skip a round's awards

**Found by** an independent test of the agent.

**How it showed.** A carrier read a result with the command while its agent was stopped. The agent never listed that award or sent its event, until somebody asked it for that round.

**Cause.** Both moved the client's one mark, and the agent took it for its own progress. A request for old results wrote awards as a side effect.

**Mend.** The agent keeps its own progress ([1326](1326-no-award-after-a-lost-disk.md)). A request for results only fills the archive. A folder without that file looks through all rounds, so old gaps heal.

**Test.** `the_command_for_results_takes_no_award_from_the_agent` in `crates/cli/tests/cluster/agent/awards.rs`, which fails with 8ac24a05. The test of format 12 heals a folder that 8ac24a05 left so.
