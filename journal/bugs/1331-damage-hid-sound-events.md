# Damage hid sound events, and lost files passed in silence

**Found by** an independent test of the agent.

**How it showed.** One damaged file of events made the whole page fail, and the advice skipped the sound events before it. A removed file of awards and a halved `loads.jsonl` were taken without a word.

**Cause.** A page threw away what it had gathered. The list of batches was only the folder's listing. A file of changes that has lost its end looks like an earlier state.

**Mend.** A page ends before the damage. An index has the batches' names, so a file that is gone is made again or named, and its ids are not used twice. A file of changes begins with a line that says how long it is at least. One that 8ac24a05 wrote gets that line when it is next replaced.

**Considered.** A second file for the length would stop an agent whose folder was copied while it ran, if that file was copied last. The first line is always copied first.

**Cost.** One more sync for each batch. 8ac24a05 refuses a file of changes that has the new first line.

**Test.** `any_file_of_awards_or_their_events_is_made_again_if_it_is_damaged_or_gone` in `crates/cli/tests/cluster/agent/awards.rs`, which fails with 8ac24a05. In the agent's crate, `the_feed_stops_at_a_file_that_is_damaged_or_gone_and_not_before` and `a_file_that_has_lost_its_end_is_refused`.
