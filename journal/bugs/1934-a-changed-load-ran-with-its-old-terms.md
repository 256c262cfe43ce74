# 1934: A load whose posting was changed on another device ran again with its old terms

**Found by** an independent test of the clients.

**How it showed.** The office had a load with a reserve of 900,000. The phone changed its posting to 40,000, and that found no carrier. The load ran again, and was awarded at 900,000.

**Cause.** A load was held only if its terms were amended in its auction. Nothing asked whether the posting that was listed was its own.

**Mend.** An auction without an award holds its load unless it had the load's parameters and terms. No folder can read another's terms, so loads mark the salt of their sheets, as standing bids do. Terms count as the load's if they have that mark, or if this folder has signed them and they are equal.

**Cost.** A load is also held after an auction that another folder of 8ac24a05 has posted for it, since those have no mark. Two devices that have one reference as loads with different terms still do not notice.

**Test.** `a_load_whose_posting_was_changed_on_another_device_is_held` (cli). `a_load_is_held_if_another_device_has_run_it_as_a_load_with_other_terms` is expected to fail: a sheet has one mark for many loads, so that cannot cover the values of each.

**Ended.** [The ledger now holds each load](../2220-the-ledger-holds-each-load.md). A change replaces the load for every device. The test is `a_change_from_another_device_replaces_the_load_with_its_terms` (client).
Through two agents it is `two_devices_have_one_load_under_a_reference_with_the_last_terms_and_the_same_end` (agent).
