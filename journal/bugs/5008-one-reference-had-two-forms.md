# One reference was two loads, and two had no address

## Who found it
An independent test of the API.

## How it showed
`PO 4711` with a space that does not break was one load in a file and another in a path, and both were awarded. The references `cancel` and `resume` could be posted, but neither read nor cancelled.

## The cause
Only cells and JSON strings were normalised. Two fixed routes hid the route of one load.

## The mend
`references::read` normalises every reference. A load that is stored in another form is found by its plain one, and a cancellation reaches all its forms. The two fixed routes pass on every method but `POST`.

## The tests
In `crates/agent/src/tests/load_orders.rs`: `one_reference_is_one_load_also_if_it_was_stored_in_another_form`, `loads_may_be_called_cancel_and_resume`.
