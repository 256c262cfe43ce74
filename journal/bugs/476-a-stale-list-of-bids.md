# An agent listed a withdrawn bid as saved, and archived that (finding 176)

**How it showed.** An independent tester of the clients copied a folder, withdrew its bid, and started an agent on the copy after the close. It listed the bid as saved, and archived that for good. So did an agent that ran all along, when a second folder withdrew. The auction's result was right.

**Cause.** The list came from the folder alone. Sheets were taken back from the operators only in order to bid, and so only in an open window. `bidder sheets` never took any back.

**Mend.** Before the agent or `bidder sheets` lists a round, it takes back the sheets of each shard, unless it has done so since it started and has heard of no other process since. If too few operators answer, it says so.
Once a round is published the agent asks regardless, since it may have been out of reach while another process bid. It archives the list only after that, and only when every sheet has a fate. A list that is not archived then is made when somebody asks for it.

While a round is open, an agent that has not heard another process reserve still lists what it knows, so that it can show pending bids in an outage. Since finding 206 it does so only in an outage, and otherwise always asks. The page shows another process's bids too, since their receipts reach all of the party's links, and it then asks for the list again.

**Tests.** `verify/scenarios/176-a-stale-list-of-bids.sh`, and `the_list_of_bids_has_a_withdrawal_from_another_folder` in `agent`, and the browser's `it shows a withdrawal that another folder of the party has made`, fail without the mend.

**Cost.** After each round in which it has bid, an agent reads its sheets from the operators once, and for that each worker reads the round's stored record. That was not measured at full load.
In an outage, an agent that has not caught up, or knows of another process, answers a request for its list with 503.
