# 1935: A load was called awarded for another device's freight

**Found by** an independent test of the clients.

**How it showed.** The office added load 1, of 900 miles, for a later round. The phone could not know of it, and posted 50 miles under that reference. That was won, and the load was called `awarded`.

**Cause.** A load went by the reference alone.

**Mend.** It compares the auction's parameters with its own, under an earlier version of the rule too. If they differ, an award makes it `unknown`, and no award holds it. Either brings an event.
It does not run on, since the other posting may have been the same freight after a correction.

**Test.** `a_load_is_not_called_awarded_for_other_freight_under_its_reference` (cli).
