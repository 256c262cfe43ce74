# A slow false record held up an audit (finding 73)

## How it showed
A cheater answered an auditor with 4,096 false pieces, each just in time. That took half an hour and 4 GiB, for a record of a few kilobytes.

## The cause
The client believed a source's count of pieces, and heard one source at a time.

## The mend
As for workers, the first piece [proves the record's size](369-a-false-record-took-gigabytes.md), and a slow source is [joined by others](370-one-false-piece-stopped-results.md).
The fixed limit of 4 GiB is gone.

## The test
`one_cheater_cannot_hold_up_an_audit` in `lab/tests/records`.

## What it cost
An auditor may hold three copies of a record that takes over 4 s to fetch.
