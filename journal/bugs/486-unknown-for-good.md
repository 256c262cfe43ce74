# A timeout decided an agent's verdict (finding 186)

**How it showed.** An independent tester of the clients paused an agent that had a bid pending, and let it read the result while three workers were down. After 20 s it archived the winning bid as `unknown`.
It still said so with all seven back, and after a restart.

**Cause.** The agent archived a round's bids when its wait for their fates ran out, and preferred the archive from then on. No restart took a sheet up again once its round was marked as read.

**Mend.** The mends of 175 and 176 removed both causes. A round's bids are archived only once all have a fate, and the sheets of a round that has been read are taken up again when they are asked for.

**Test.** `verify/scenarios/186-a-verdict-that-comes-late.sh`.

**Cost.** None beyond theirs.
