# A move to a slower network kept slots that passed the budget for time (finding 172)

**How it showed.** It was listed among the limits, and a developer turned it into a test. A rule that goes through all pairs was deployed for 60 ms and 600 s, and one carrier got all the slots that those pay for.
After a move to the circuits for 300 ms, that carrier's auction was priced at 2,939 s.

**Cause.** The log had the most bids that an auction may have, and not the time that they were worked out for. That number was fixed at the deployment.

**Mend.** The program's description has the time too. `admin circuits` works the number out again for the new network, and refuses the move until `--slots` is low enough. The motion carries the new bound.
The ledger refuses it if the slots have been raised meanwhile, and holds all later admissions and limits to it. A move to a new release on the same network is never refused for this.
An independent review found that the ledger still enacted a move to another network that named no bound, though no command makes one. It now refuses that, and the test failed until it did.

**What it does not cover.** The rounds that are open or waiting keep their slots. To refuse the move for their sake would leave them on worse circuits for the network that they really have.
The bound never rises above that of the deployment, since the prices in memory and on disk rest on that.

**Cost.** A move to a slower network may take an `admin limit` first. The description, the motion and the ledger have one more field each.

**Test.** `an_auction_stays_within_its_time_after_a_move_to_a_slower_network` in `cli`, which failed before. It now makes the motion as `admin circuits` does.

**Still open.** `the_open_rounds_stay_within_their_time_after_a_move_to_a_slower_network` in `cli` is expected to fail. No mend was tried: the slots of an open round may hold saved bids, and a refusal of the move does not make the network faster.

It was found by a developer, while going through the exceptions in the limits.

The open rounds were mended later, as [finding 1465](1465-open-rounds-on-a-slower-network.md).
