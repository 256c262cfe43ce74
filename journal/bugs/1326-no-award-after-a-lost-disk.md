# After a lost disk, a saved bid's award was never listed

**Found by** an independent test of the agent.

**How it showed.** A carrier saved a bid, lost its disk and came back after the close. Its awards and events went on with later rounds, and nothing said that one was missing.

**Cause.** The agent had no record of which rounds it had looked through. It took the client's mark, the archive or the open round for one. It also read only the version of the rule that its settings named, and those that this very folder had accepted.

**Mend.** `awards/progress.json` has, for each version, the rounds whose awards and events are on disk. A refounding takes its void rounds out of it. A second task reads the gaps back to the party's admission, beside the task that reads new results. A round that does not come in time is left for the next pass, so it hides no other.

The agent asks the gateways which other versions admit its key, believes a name that t + 1 give, and reads them all. It still bids under one. While rounds are missing, the list and the CSV file wait and then give 503, and the page does not say "all".

**Considered.** One task that reads from the admission on would keep the ids in order of time, but a new phone would then miss offers until it had caught up. The question for versions could not be a new kind of request: an older gateway ends a link at one, and a bidder cannot tell the protocol. So it is a hello with no name, which an older gateway answers with a welcome. An agent that starts while fewer than three gateways are upgraded therefore finds earlier versions only at its next start.

**Cost.** A new folder makes each operator read one record for each round and shard since the party's admission, out of the party's allowance. That was not timed for a long past. If a record is lost at all operators, the list needs `unchecked=true` for good. The agent syncs one more small file in each round, and keeps links for every version. Awards that are found late get later ids.

**Test.** `an_empty_folder_learns_the_awards_of_every_version_whichever_it_is_set_up_for` and `an_empty_folder_does_not_say_that_nothing_was_won_while_no_operator_answers` in `crates/cli/tests/cluster/agent/awards.rs`. Both fail with 8ac24a05.
