# With one worker down, two cheaters can have a window opened again (finding 1426, no mend exists)

**How it showed.** The documents admitted it. They fall silent in the rush, wait for news from outside, and come back.

**Why it is not mended.** That is three faults in one shard. To the other four it is the same as three crashes, after which timely bids would be lost unless the close moved. All bidders get the same time.

**A second, independent reading** agrees with the conclusion, for another reason. A worker that is down is no fault in the model, so this is within it.
But the four others see just what they would if the three were honest and cut off, and then no bid can get five receipts. A rule that moves the close in the one case moves it in the other. No saved bid is lost, and nothing is released before the inputs are fixed.

**Test.** None. It has not been reproduced.
