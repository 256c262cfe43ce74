# Stumbles on the board (findings 329 to 333)

These cost a user time or trust, and no bid. This is the page's side, and the demo's.

| stumble | mend | passed over |
| --- | --- | --- |
| Live terms could not be seen or withdrawn | They are among the round's bids, and a posting's row leads there | A second form for terms under *My postings* |
| An upload's errors vanished at the close | The form outlasts the round. Only the chosen file is dropped, and that is said | |
| Cancel was one click, and blanked the row | It asks, and the row keeps what *Post again* needs | An undo for some seconds, which the close can cut short |
| A past pickup with 0 miles was awarded | The agent asks, by the types alone | A refusal in the rule, which has no clock |
| A revoked party looked connected | A banner, and no forms | |
| Results stayed on an old round | New results, or leaving the tab, bring it back | |
| A fleet counted as a bid | It is left out of the tally. The result of the auction that carried it says so | Hiding that row, which is wrong under `--all` |
| A reload lost the filters | They are in the tab's history, beside the address's secrets | `sessionStorage`, which other local files may share |
| On a phone the posting form was 5,000 px down | It comes first there | |
| "Found null" | Terms are demanded whole once one box is filled | |

Screenshots showed three more: "Seal and send" was below the edge of a 1,280 by 840 window, "Next" left a phone at the end of the new page, and "Results new" was lit for a round that had none.
And once the agent asked about a reference that is used again, the form's suggestion had to outlast the six rounds of the list, or it would have taught users to click through that question.

**The demo goes on from its folder.** Each step can be repeated, as those of `up` can. The clock is set first, or all the rounds that fell due meanwhile would close at once.
A made-up party skips a window in which it has signed: its bids have fixed versions and depend on the date, so a second draw could equivocate.
The first version still aimed a fresh draw at the loads of the earlier run. Started again as another party, it gave terms for other shippers' loads, so nothing in that round could be won. Terms and offers now follow the listing.
