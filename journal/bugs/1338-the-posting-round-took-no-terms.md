# The `posting_round` took no terms while carriers confirmed

**Found by** an independent check of recorded runs.

**How it showed.** While round r confirmed, the status offered round r + 2. A posting with terms got 409 there.

**Cause.** Terms are a sheet of the round in which they count, and only two rounds are open.

**Mend.** The status offers no round then, if postings come with inputs. The refusal says when to post, and that a load is taken at any time. The page keeps its forms, and sends only loads until the window is over.

**Other ways.** The agent could keep the posting, and sign it when the round opens. That would undo another device's later withdrawal, and a load does the same job safely.

**Cost.** `posting_round` is null for part of each such round.

**Test.** `slips::requests::the_round_that_the_status_offers_takes_postings_with_their_terms` (cli), and `postings.test.js`.

**Still open.** A posting by hand must wait for the next round. `terms_can_be_posted_by_hand_while_carriers_confirm` is expected to fail.

**Ended.** [The ledger now holds each load](../2220-the-ledger-holds-each-load.md). Terms are in their load's own sheet, which any stage takes. The test is `the_round_that_the_status_offers_takes_loads_with_their_terms_while_carriers_confirm_too` (cli).
