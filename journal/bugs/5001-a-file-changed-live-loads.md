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

## What failed
An independent test of this mend found two new bugs.

- A device that knew it was cut off called an unchanged row saved, although another device had changed or cancelled its load. Nothing was signed, so nothing could be contested. Such a row now needs the operators' word, and gets 503 without it. The agent tries to ask them first, since a slow moment also looks like an outage. Test: `a_file_is_not_called_saved_by_a_device_that_is_cut_off`.
- A change was refused for the expiry or the wait that it kept, since only `last_round` was looked at. `View::span_of_change` now goes by the closes too. New terms for a load that expires before its next run are still refused, since no auction would have them. Test: `a_change_is_not_refused_for_the_span_that_it_keeps`.
