# Bidders were told that a round was lost while its holder was only paused

**Found by** an independent test of the operators' tools.

**How it showed.** After a resumption whose plan kept every round, the one survivor with the old records was paused. A winner was told that the operators had no results of its round. After the pause it got its award.

**Cause.** A worker gave a record up after three searches in which any quorum was heard, and then told parties so. The holder need not be in that quorum.

**Mend.** It still gives the record up, so that the market goes on. But unless the plan has declared the loss, it tells parties only after three searches before each of which it has heard every peer.
Every peer counts, and not only the survivors, since a record may have moved since.

**Cost.** While an operator is away or silent, a party waits for a record whose loss no plan has declared. A cheater could cause that already, by saying that its cold store may have the record.

**Test.** `verify/findings/operator/paused_holder_is_called_lost.py` fails on f4d25702. Now the winner waited through the pause, and then got its award.
