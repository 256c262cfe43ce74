# A file that was sent again changed live loads

## Who found it
Independent tests of the agent and of the shipper's page.

## How it showed
The same file, sent again without `replace`, brought back a load that had been put off, ran a single load twice, and lifted a deadline. Loads that were won meanwhile were also reported as refused, with the advice to post them again.

## The cause
The planner compared a row's details, terms and network with its live load, but not its span. It then signed the row all the same, with the request's span.

## The mend
Without `replace`, nothing is signed for a row that is like its live load, and a stated span is compared too. A change keeps the parts of the span that it leaves out, and the wait for the next run (`model/spans.rs`). Two cases needed care. If the first sheet is still pending, skipping the row would call it saved, so it is signed again. The page's form relied on an empty span meaning one run, so it now states that.

## The tests
In `crates/agent/src/tests/load_orders.rs`: `a_file_that_is_sent_again_signs_nothing_and_a_change_keeps_its_rounds`, `a_file_that_is_pending_is_not_called_saved_when_it_is_sent_again`, `a_change_does_not_bring_a_loads_next_run_forward`.
