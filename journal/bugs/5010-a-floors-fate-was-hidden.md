# `withdraw-all` hid its own fate

## Who found it
An independent test of the core, under a rule with two stages.

## How it showed
With a bid in a closed stage, a withdrawal that was contested or pending got the answer of one that had worked, or 503. Between two stages it was called refused, and had withdrawn the open one.

## The cause
The check for bids in closed stages took the place of the withdrawal's own fate. And the worst fate among the stages' floors was given for all.

## The mend
Any fate but saved is told first. A stage whose floor was late counts as closed. If the operators cannot be asked about the closed stages, the folder's knowledge does, with a note.

## The test
`a_withdrawal_of_all_that_is_pending_says_so_although_a_closed_stage_has_bids` in `crates/agent/src/tests/load_orders.rs`.
