# A thief's or leaver's node that no peer reaches does not stop (finding 1442, no mend exists)

**How it showed.** The documents admitted it. It runs on under its retired key.

**Why it is not mended.** A node that hears nothing cannot tell that its key is retired, and a thief need not run our code at all. The other operators close that key's links.

**A second, independent reading** agrees. A node that stopped whenever it heard nobody would stop in every outage too, and a thief would take that check out.

**Test.** None. It has not been reproduced.
