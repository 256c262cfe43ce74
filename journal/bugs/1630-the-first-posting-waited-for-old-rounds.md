# A restarted shipper's first posting waited for 1,000 old rounds

**Found by** an independent test of the agent.

**How it showed.** After 1,010 rounds and a restart, a posting that was sent 2 s before the close took almost 6 s, and got 409.

**Cause.** The guard went through the last 1,000 rounds at each start, and listed all journals again for each that had no archived postings.

**Mend.** [The history of references](1401-a-new-folder-reposts-what-has-ended.md) reads each round once, as it ends, and keeps one file. In one run of the same steps, with a development build, the posting took 0.03 s.

**Test.** None measures the time. `an_award_outlasts_later_rounds_and_only_its_refounding_ends_it` (agent) checks that the file keeps its place across a restart.
