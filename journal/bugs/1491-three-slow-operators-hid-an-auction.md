# Three operators that were behind hid an auction from an agent

**Found by** an independent check under faults, twice ([journal 1110](../1110-the-promises-with-spares-shards-and-devices.md)). It was not reproduced then.

**How it showed.** One agent refused a bid because the round had no auction 0, while another already had the listing.

**Cause.** Before it bids, an agent asked for the round's count once, and took the third highest of the first five answers. Three operators that are a block behind, or one and two cheaters, make that too low. [The listing may also still be under way](1379-an-auction-was-denied-during-its-listing.md). We do not know which of the two struck in those runs.

**Mend.** If any operator counts the auction but too few to be believed, the agent goes on asking for up to 3 s, as `bidder` does. For posted auctions no timer is involved. A number that nobody knows is still refused at once. A cheater can delay that refusal by 3 s.

**Test.** `three_of_the_first_five_answers_do_not_hide_an_auction` in `client`, which fails without the mend.
