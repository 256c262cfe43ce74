# Silence, or an open input, can steer a release without an endorsement (finding 1434, open)

**How it showed.** The documents admitted it. The compiler trusts who has bid, and accepts a lot that is drawn from one party's open input and from sealed bids.

**Why it is not mended.** If presence were untrusted, every rule would need to endorse it, and the previous release's rules would be refused. The lot could be refused by itself. Neither was built.

**Test.** None. It has not been reproduced.
