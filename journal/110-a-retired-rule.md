# A retired rule

After `admin retire` and the last two closes, the ledger's first window that is not agreed is one that will never open. Everything took that window for
the open one. In the test that we wrote first, `status` said of a rule that had ended "round 2, stage 0 (2 auctions) closes in 10799 s".
An independent check had found that the bidder's page then hangs, waiting for a listing that operators never send.

The ledger knew of the retirement and told nobody. Now an operator's status and the calendar that bidders ask for both carry the
last round. We send the round and not a flag, so that a bidder has warning while the last rounds are still open.

A client believes it on the word of three operators, or two cheaters could send a bidder home. An agent keeps it once heard, since a
retirement is final and the next operators to answer may be behind.

The same window had other takers, which are mended with it: `admin close` said that it was closing it, operators accepted listings for it,
and `bidder results --follow` would have waited for it for ever.
