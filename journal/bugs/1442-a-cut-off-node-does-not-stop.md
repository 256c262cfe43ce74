# A thief's or leaver's node that no peer reaches does not stop (finding 1442, open)

**How it showed.** The documents admitted it. It runs on under its retired key.

**Why it is not mended.** A node that hears nothing cannot tell that its key is retired, and a thief need not run our code at all. The other operators close that key's links.

**Test.** None. It has not been reproduced.
