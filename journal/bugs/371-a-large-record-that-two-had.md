# A large record that only two had stored stopped the rule (finding 71)

## How it showed
Two workers were dead, and three others restarted between a window's publication and the storing of its record, which had 304 MiB. They refused the record
of the other two for good, and the rule had no further result.

## The cause
With fewer than three offers, a worker believed in no record that was 256 MiB longer than its own sheets. Results and state are not sheets.

## The mend
The head [certifies the record's size](369-a-false-record-took-gigabytes.md), so one offer is enough, and the limit is gone.

## The test
`verify/scenarios/71-large-record.sh`, on real processes. The planted bug `record-needs-three-holders` now makes a worker wait for three offers.
