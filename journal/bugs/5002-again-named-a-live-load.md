# `again` with a live load's id got it two carriers

## Who found it
An independent test of the agent.

## How it showed
To take back a cancellation, the command advised `--again 1`. The open auction awarded load 1, and the same command then tendered the freight a second time.

## The cause
One id meant both "undo my cancellation" and "the truck fell off", and an award does not change it.

## The mend
`again` is refused for a load that is live. `replace` takes back a cancellation, and can never follow an award.

## The tests
In `crates/agent/src/tests/load_orders.rs`: `taking_back_a_cancellation_never_tenders_an_awarded_load`.

## What failed
The first mend had `replace` take back a cancellation. An independent test of this mend found that correcting one row of a file then revived the load of another, which was awarded. No row of a file revives a load now. A `PUT` of that one load does, and gets 409 once it is awarded. The random check had allowed either, and now forbids it. Test: `replacing_one_row_of_a_file_takes_back_no_cancellation`.
