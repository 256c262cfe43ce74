# With one worker down, two cheaters can have a window opened again (finding 1426, open)

**How it showed.** The documents admitted it. They fall silent in the rush, wait for news from outside, and come back.

**Why it is not mended.** That is three faults in one shard. To the other four it is the same as three crashes, after which timely bids would be lost unless the close moved. All bidders get the same time.

**Test.** None. It has not been reproduced.
