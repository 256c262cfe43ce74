# 1726: an old id of `/v1/results` repeats rounds after the upgrade (open)

**Found by** an independent test of refoundings. It is a regression.

**How it showed.** A reader resumed with `4-0`, which 8ac24a05 gave it in a refounded cluster, and got rounds 1 to 4 again under other ids.

**Cause.** `window_after` takes an id without `~` for the first cluster's. 8ac24a05 gave such ids both before and after a refounding.

**Why it stays.** The id alone does not tell which it is. To take it for the latest cluster's would make a reader from before the refounding skip rounds that ran again. Repeating is the lesser evil: a reader can notice a repeated round by its head, but not a result that it never got.

**Test.** None yet.
