# A request's name was bound to what was signed

## Who found it
Independent tests of the agent and of its API.

## How it showed
A name from an earlier round swallowed a change. A repeat of new terms after the close was signed anew, or told that nothing was sent. A repeated file got 422 if a row had been passed over. Cancellations and `withdraw-all` ignored their names, and undid later orders.

## The cause
Each route looked a name up in its own way, if at all, and by the rows that its plan happened to have.

## The mend
`Client::earlier_request` looks up what was asked, before anything is planned. The name is kept even if nothing is signed. A second name, made of the first and the request's contents, is what later rounds go by. A route that takes no name answers one with 400. Another device knows a repeat only in its own round, since a sheet has room for one mark.

## The tests
In `crates/agent/src/tests/load_orders.rs`: `after_its_round_a_name_covers_only_an_equal_request`, `a_named_repeat_signs_nothing_whatever_has_become_of_its_loads`.

## What failed
An independent test of this mend found two new bugs.

- A named cancellation that had come too late could never be sent again under its name. It is now signed anew. Test: `a_named_cancellation_that_was_late_can_be_sent_again`.
- A name from an earlier round swallowed an equal request that was meant as a new one. A cancellation now gets 409 if its load has been posted again since. Test: `an_earlier_rounds_name_does_not_call_a_running_load_cancelled`.

The second is still open for terms and rows. Terms A, then B, then A under its old name in the next round are the same bytes whether they are a late repeat or a new request. Signing them was the bug above, and 409 would deny a true repeat its answer. So they stay a repeat, and for terms a note says how to give them anew. `an_earlier_rounds_name_can_give_the_same_terms_anew` is expected to fail.
