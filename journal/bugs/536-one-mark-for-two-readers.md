# `bidder results` skipped the rounds that an agent had passed (finding 236)

**How it showed.** An independent tester printed round 0, ran an agent on the folder while round 1 closed, and was next given round 2. The party had won round 1.

**Cause.** Both went by the client's one mark of what is read, which an agent moves as soon as it has archived a round.

**Mend.** `results` keeps its own place, in `unprinted.toml`, and moves it after it has printed. If that note is missing or damaged, it begins with the first round that concerns the party, so it may repeat a round but skips none.
The agent needs no such note, since it fetches any earlier round that it is asked for.

**Test.** `results_prints_the_rounds_that_an_agent_has_passed`, in `cli`, fails without the mend. The tester's case now prints round 1.

**Cost.** One more small file is synced for each window that is printed. A folder from an earlier release prints its rounds once more.
