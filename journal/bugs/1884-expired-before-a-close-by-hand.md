# A standing bid that expired in a window dropped its loads

**Found by** an independent test of the clients.

**How it showed.** With closes by hand, a standing bid bid on three loads and expired before the close. It was offered all three and answered for none.

**Cause.** Such a close has no time, so bidding and confirming each compared the expiry with their own now.

**Mend.** Before bids are chosen, the folder notes which standing bids are live in the round (`last_live_round`). Those answer for it. Each set that was live together is tried in turn, so that an expired one does not hide the bids that a younger one placed after it. The earliest goes first: the other way round, the younger one's answers used up the expired one's cap, and a load was dropped. To let every expired one answer would need no note, but one of long ago could then confirm the bids of one that the user has removed.

**Cost.** Where winners confirm, one more write of the standing bids' file in each round in which they bid. A folder that is restored from a backup in that round lacks the note.

**Test.** The second in `crates/agent/browser/standing.test.js`.
