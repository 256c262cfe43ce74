# An auction was denied while it was being listed

**Found by** an independent test of the core, twice in two tries.

**How it showed.** After `admin close`, a round had 36,001 saved postings. `bidder --round 1 --patience 420 bid` said within 10 s that round 1 had no auction 0. Nothing was sent.

**Cause.** A round's postings join its listing all at once, after the workers have voted every page of them into the log. Until then all operators deny them. The client believed a denial that lasted 3 s, so a timer decided the answer. The agent's check before a bid did not wait at all.

**Mend.** Once the window that took the postings has closed, no auction of the next round is denied before its postings are known to be listed, nor one below the count that came with them. The command's patience, or the agent's 20 s and a 503, ends the wait. A bid for a known auction costs nothing more.

**Test.** The first two of `late_listing` in `client`. Both fail without the mend. On four real operators with 36,001 postings, 8ac24a05 refuses the bid, and this code saves it.

**`admin list` was quadratic.** By reading, each motion carries 50,000 words, and `Deployment::list` copies the round's whole listing whenever an older ledger shares it. The 36,000 auctions had 1,000 words each, which makes 720 motions that each copy up to 288 MB. No answer is wrong. Rows that ledgers share would mend it.

The command's patience is now for each motion and no longer for the whole file, so a listing within the limits ends. The copying stayed at first: the listing's type is in the hashed code of both sets of circuits.
`a_listing_that_goes_on_outlasts_the_patience` (cli) shows it.

**Mend.** The copies of a ledger now share each row (`Parameters`), and the encoding is as before. `a_listing_in_many_motions_takes_linear_work` (protocol) counted 49,500 copies for 1,000 rows in 100 motions, and now passes.

This is the processor time of all nodes of four operators, for auctions of 1,000 words. It is the tests' build on a busy machine, old and new in turn.

| auctions | before, s | after, s |
| --- | --- | --- |
| 2,000 | 6.7 | 6.9 |
| 4,000 | 14.3 | 10.6 |
| 8,000 | 35.5 | 18.7 |
| 16,000 | 134, 122, 115 | 40, 36, 34 |

At 16,000 the command took 53 to 55 s, and now takes 18 to 20. Each motion still copies one pointer for each listed auction, and under a rule with state it looks at each one's key.
A motion has 50,000 words, so that comes to one step for each word only at 50,000 auctions. A persistent vector would end it, but every reader of a listing wants a slice.
