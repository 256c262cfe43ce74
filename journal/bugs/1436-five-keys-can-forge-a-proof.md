# Five keys of one roster can forge a proof, and three that of a saved bid (finding 1436, outside the model)

**How it showed.** The documents admitted it. Retired keys count too.

**Why it is not mended.** That is more than the model's two cheaters. A proof is checked with no operator at hand, so nothing shows when its signatures were made.

**A second, independent reading** agrees: each forgery takes at least three operators' keys.

**Test.** None. It has not been reproduced.
