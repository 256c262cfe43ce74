# The host of the phone's page can change its code (finding 1422, outside the model)

**How it showed.** The documents admitted it. Whoever serves the page can read bids, bid, and take a recovery code that is typed there.

**Why it is not mended.** A browser runs what the origin serves, and that includes any code of ours that would check it. The page's host is the bidder's supplier of software, and no operator, so it is outside the two cheaters of the model. Only an installed, signed program would end the trust.

**A second, independent reading** agrees. A bidder that runs an attacker's code is a corrupt bidder, and any number of those learn only their own bids.

**Test.** None. It has not been reproduced.
