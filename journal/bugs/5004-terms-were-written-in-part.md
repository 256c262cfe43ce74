# New terms reached only a part of a load

## Who found it
Independent tests of the agent, the core and the shipper's page.

## How it showed
Terms that got 422 counted. Terms that got 202 were lost in the next run, and so were terms that were bid or withdrawn by the auction's number. New terms undid an earlier change, or dropped an input that they left out. They were refused for a cancelled load that could still be won, priced the open auction of other freight, and were called saved without a word after the bidding had closed.

## The cause
Terms live in the listed row, in a bid and in a waiting row. Each route wrote some of those, in steps, from a copy of the load that it had made before its turn.

## The mend
One planner writes all three, in the request's turn, and a bid and its row share a sheet. A withdrawal goes apart, so that no quota refuses it, and the answer is 409 if the row cannot follow. Terms must have all the load's inputs. If a waiting change has other details and terms, the request must be confirmed. Giving the terms to that change alone was rejected: a shipper who lowers a reserve to stop the open auction would get 200, and an award.

## The tests
In `crates/agent/src/tests/load_orders.rs`: the tests whose names begin with `terms_` or `withdrawn_terms_`, and `a_cancelled_load_takes_terms_in_its_last_auction_and_stays_cancelled`.

## What failed
An independent test of this mend found two new bugs.

- Terms that were bid or withdrawn by an auction's number also overwrote a waiting change of other freight. If that has other details and terms, it now keeps them, and a note says so. The random check's model had the same mistake. Test: `terms_by_an_auctions_number_leave_a_change_of_other_freight_alone`.
- A waiting change that could not be signed again kept new terms and withdrawals from the open auction. One that has expired is now left alone. Beside any other, a withdrawal counts in the auction, and says what is left. Tests: `a_waiting_change_that_has_expired_blocks_no_terms`, `a_waiting_change_that_cannot_be_posted_again_blocks_no_withdrawal`.
