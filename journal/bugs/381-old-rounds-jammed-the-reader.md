# Questions about old rounds jammed the record reader (finding 81)

## How it showed
Bidders that had fallen a few rounds behind sent their late sheets. Verdicts went on for 82 s after the last result in one run, and `bulkhead run` gave up in two.

## The cause
The reader keeps one record, and took questions in the order of their arrival. So nearly every frame had a whole record read again. All bidders shared one queue,
and what was dropped from it was sent again.

## The mend
One reading now answers every question that waits about its window. Each asker has its own room, and askers take turns (`worker::shard::query_queue`).
The reader still keeps only one record, so it takes no more memory.

## The test
`one_reading_of_a_record_answers_all_who_wait_for_it` in `lab/tests/records` counts the readings.
