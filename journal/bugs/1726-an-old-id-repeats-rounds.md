# 1726: An id from 8ac24a05 repeats the rounds since a refounding (open)

**Found by** an independent test of the mends.

**How it showed.** A reader of `/v1/results` resumed with `4-0` after the upgrade, and got rounds 1 to 4 again.

**Cause.** Such an id names no cluster, and is taken for the first one's.

**Mend.** None. The other reading could skip a true result, as in 1310. The changelog says that it can happen once.

**Test.** None.
