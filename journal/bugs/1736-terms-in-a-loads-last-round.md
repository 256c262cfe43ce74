# 1736: A load's terms cannot be amended in its last round, if `expires` sets that (open)

**Found by** an independent test of the mends.

**How it showed.** The amendment got 422, although the load would not run again. That came with the mend of 1340.

**Cause.** `check_no_terms_of_loads` looks only at `last_round`.

**Mend.** None was tried yet.

**Test.** None yet.
