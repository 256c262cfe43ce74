# Requests without slots blocked others, or were passed

## Who found it
Independent tests of the agent and of the core.

## How it showed
One change of terms that waited for a listing held up all of a shipper's requests through a moved close. Bids whose upload began before a saved `withdraw-all` were signed after it, and won. A correction of terms waited for the receipts of the terms before, and missed the close.

## The cause
The first waited before it had named its slots, and did not wake when the calendar changed. The second had no slot at all, so nothing recorded its turn. The third kept its turn after signing.

## The mend
An order names its references before any wait, and a wait for a listing ends with the calendar. `withdraw-all` has a slot that overlaps all of its round's bids. A turn ends with the signing.

## The tests
In `crates/agent/src/tests/load_orders.rs`: `terms_that_wait_for_a_listing_hold_up_no_other_load`, `bids_and_withdrawing_them_all_count_in_the_order_of_their_connections`, `terms_wait_for_no_receipts_of_the_terms_before`.
