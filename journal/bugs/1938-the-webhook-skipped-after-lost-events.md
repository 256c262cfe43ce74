# 1938: After its events were lost, the webhook skipped new ones

**Found by** an independent test of the clients.

**How it showed.** The folder `events` was removed after five had been delivered. A new award's events got the ids 1 and 2, and were never sent.

**Cause.** The index that keeps ids from being given out again lies in that folder, and the webhook's place lies outside it.

**Mend.** A webhook that is ahead of the feed at the start goes back to the feed's end, and the agent warns. Events that are made anew come again under their old keys.

**Other ways.** To number on from the webhook's place would leave a gap at which every new reader of the feed stops.

**Test.** `events_that_take_the_ids_of_lost_ones_are_sent` (agent).
