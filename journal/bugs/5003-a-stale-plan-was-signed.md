# A device that was cut off undid what another had saved

## Who found it
Two independent tests of the agent.

## How it showed
A file or new terms from a device whose line was down undid a cancellation, a change and a network. A file of bids revived a withdrawn bid. A change that was late for its window was signed again over a later cancellation.

## The cause
The request was planned first. The signer then waited for the operators, reserved a higher range, and signed the old plan above everything.

## The mend
A plan has a basis (rule V8), and the signer refuses it if another device's unseen sheet touches it. Loads are then planned again. A late order is signed again only if no other device has touched its loads since it was first signed. To keep signing in an outage, an agent reads its party's sheets once in each window: the signs of other processes that it went by are lost in just the cuts that matter.

## The tests
In `crates/agent/src/tests/load_orders.rs`: `a_device_that_was_cut_off_undoes_nothing_that_another_has_saved`, `the_signer_refuses_a_plan_that_another_device_has_overtaken`, `a_file_of_bids_that_waits_for_the_line_revives_nothing`, `a_late_change_is_signed_again_unless_another_device_has_come_between`.
