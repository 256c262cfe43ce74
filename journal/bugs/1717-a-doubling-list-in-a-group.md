# 1717: In a group, the doubling list still took all memory

**Found by** an independent test of the mends.

**How it showed.** `eval` aborted with eight auctions in one group. Counting shared lists for each auction had also made a large group quadratic.

**Cause.** All auctions ran the statement before any was asked for its size.

**Mend.** The first that is too large ends the group, and a shared list is counted once. Many auctions that each stay just under the bound can still add up.

**Test.** The original case was run again. CI has only the case of one auction.
