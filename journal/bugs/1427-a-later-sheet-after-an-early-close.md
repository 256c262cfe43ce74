# After an early close or a revocation, a later sheet can count (finding 1427, open)

**How it showed.** The documents admitted it. It takes two cheaters and an honest worker that lags, and ends once the window is agreed or `admin revoke` has reported.

**Why it is not mended.** A sheet counts on three sightings, and a worker that has not heard of the change cannot refuse one. With more sightings, two silent cheaters and one slow operator could keep timely bids out. We found no rule that avoids both, and have not shown that there is none.

**Test.** None. It has not been reproduced.
