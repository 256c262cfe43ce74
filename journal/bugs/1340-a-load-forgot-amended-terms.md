# A load ran again with terms that its owner had changed

**Found by** an independent test of the page.

**How it showed.** A load's reserve was amended from $2,400 to $1,200 in its open auction. It ran again, and was awarded at $2,400.

**Cause.** An amendment is a bid in one auction, and the load keeps its own inputs.

**Mend.** The agent refuses it unless the load is being cancelled or is in its last round. `bidder` and other devices cannot know of the load, so the agent also reads the party's sheets after each unsold auction, and holds a load whose inputs were changed there.

**Other ways.** The load could take the new terms. But another device's values cannot be read, and a restored folder would bring the old ones back.

**Cost.** One more question to the operators in each round that has a load's auction.

**Test.** `loads::changes::a_load_does_not_run_again_with_terms_that_its_owner_has_changed` (cli), and `postings.test.js`.
