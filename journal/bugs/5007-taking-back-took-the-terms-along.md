# `withdraw-all` and `disown` took a load's terms along

## Who found it
Two independent tests of the agent.

## How it showed
After `withdraw-all`, a load whose terms had been changed had none for good. After `disown` it had its old ones. Neither said so. A `disown` that got 202 never sent the folder's loads again, one that got 200 named only 20 of the others, and a named repeat of a voided bid was called saved.

## The cause
Changed terms are bids, and only rows were restored, within the request's wait.

## The mend
Both are followed by an order that signs again what this folder can read, and their notes name every other load. After a 202, a running agent does that once the disowning is saved. If it is killed before then, the request must be repeated, as its note says. A repeat of a disowned request gets 409.

## The tests
In `crates/agent/src/tests/load_orders.rs`: `withdrawing_all_bids_leaves_this_folders_terms_and_names_anothers`.

## What failed
An independent test of this mend found that a second `withdraw-all` signed terms again that another device's had withdrawn. It restored this folder's word below any floor. A word below another device's floor now stays withdrawn, and is only named. Test: `withdrawing_all_brings_back_no_terms_that_another_device_has_withdrawn`.

Seed 607 of the random check's `all_kinds_at_the_quota` shows a case that is still open. A device that is partly cut off signs `withdraw-all` without having seen another device's new terms. It gets 412, and the auction runs on the load's earlier terms. By reading, its floor takes back the amendment, and has no withdrawal beside it for a slot that it did not know.
