# A changed standing bid left its open bids as they were

**Found by** an independent test of the agent.

**How it showed.** A cap went from 3 to 1 and the price from 740 to 1,200 while three bids were open. All three won at the old price: "Won 3 of 1".

**Cause.** A change only rewrote the file. Nothing recorded which bids the standing bids had placed, so nothing could amend them.

**Mend.** Standing bids name their requests, which tells their sheets from those made by hand. A change first gives its open bids the new value and withdraws those beyond the new cap. It is kept only once that is saved. A new standing bid with a lower cap does the same.
A bid for whose new value the quota has no room is withdrawn. The change is refused with 409 if the bidding has closed with more at stake than the new cap, if an amendment is not saved, or if another folder may have placed the bids.

To keep the change first and amend afterwards would be simpler, but its 200 would be false if the close came between.

**Cost.** A new price, a lower cap or an earlier expiry needs the operators, and gets 503 in an outage. A removal still needs nobody.

**Test.** `a_change_reaches_the_open_bids_or_is_refused` and `a_cap_is_not_lowered_under_what_has_been_confirmed` (cli).
