# A cancellation that got 503 took effect

## Who found it
An independent test of the core.

## How it showed
With three operators paused, a cancellation got 503, which means that nothing was sent. The load was then cancelled.

## The cause
For a cancellation 202 means saved, so a pending one had been given the code of an outage.

## The mend
It gets 504.

## The tests
In `crates/agent/src/tests/load_orders.rs`: `terms_that_wait_for_a_listing_hold_up_no_other_load`, and `a_cancellation_that_is_not_saved_is_not_called_so` of `loads.rs`.
