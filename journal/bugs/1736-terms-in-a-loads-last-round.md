# 1736: A load's terms could not be amended in its last round, if `expires` set that

**Found by** an independent test of the mends.

**How it showed.** The amendment got 422, although the load would not run again. That came with the mend of 1340.

**Cause.** `check_no_terms_of_loads` looked only at `last_round`.

**Mend.** It asks what posting asks: whether the load's next turn, two rounds on, is too late. That covers a retirement too. If a new schedule gives it that turn after all, the amendment holds the load.

**Test.** `loads::changes::terms_can_be_amended_in_the_last_round_before_a_load_expires` (cli).
