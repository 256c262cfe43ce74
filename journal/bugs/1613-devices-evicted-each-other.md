# 1613: After a new version, an account's devices evicted each other's links

**Found by** an independent test of the clients.

**How it showed.** Eight devices accepted a successor. Three of 24 bids that were sent 1.2 s before a close were refused.

**Cause.** An agent keeps a link for each version, and a gateway allowed a key eight in all.

**Mend.** It allows eight for each deployment that has admitted the key. Only administrators and registrars can raise that number.

**Test.** `eight_devices_under_two_rules_do_not_evict_each_other` (client). Without the mend they dial 108 times.
