# An auction was denied while it was being listed

**Found by** an independent test of the core, twice in two tries.

**How it showed.** After `admin close`, a round had 36,001 saved postings. `bidder --round 1 --patience 420 bid` said within 10 s that round 1 had no auction 0. Nothing was sent.

**Cause.** A round's postings join its listing all at once, after the workers have voted every page of them into the log. Until then all operators deny them. The client believed a denial that lasted 3 s, so a timer decided the answer. The agent's check before a bid did not wait at all.

**Mend.** Once the window that took the postings has closed, no auction of the next round is denied before its postings are known to be listed, nor one below the count that came with them. The command's patience, or the agent's 20 s and a 503, ends the wait. A bid for a known auction costs nothing more.

**Test.** The first two of `late_listing` in `client`. Both fail without the mend. On four real operators with 36,001 postings, 8ac24a05 refuses the bid, and this code saves it.

**Not mended: `admin list` is quadratic.** By reading, each motion carries 50,000 words, and `Deployment::list` copies the round's whole listing whenever an older ledger shares it. The 36,000 auctions had 1,000 words each, which makes 720 motions that each copy up to 288 MB. No answer is wrong. Rows that ledgers share would mend it.

The command's patience is now for each motion and no longer for the whole file, so a listing within the limits ends. The copying stays: the listing's type is in the hashed code of both sets of circuits.
`a_listing_that_goes_on_outlasts_the_patience` (cli) shows it.

`a_listing_in_many_motions_takes_linear_work` (protocol) is expected to fail: 1,000 rows in 100 motions make 49,500 copies.
