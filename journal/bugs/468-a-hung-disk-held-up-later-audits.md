# A disk that hung for a while held up audits for fifteen times as long (finding 168)

## How it showed
A control node's disk hung while a party's question about the log waited behind a write. After the disk had come back, the node answered no party for minutes.
With two other operators silent, an audit failed and said that the log may be cut short. An independent attack on the mend of [98](398-a-party-cannot-audit.md) suspected it.

## The cause
After a read for a party, a node rests fifteen times as long as the read took. That time included any wait for the disk, and any pause of the process.

## The mend
A rest lasts 5 s at most.

## The test
`a_disk_that_hung_during_an_audit_holds_up_no_later_one` in `lab/tests/log`.

## What it cost
On a disk that takes over a third of a second to read a volume of the log, parties together can get more than a sixteenth of the reader's time.

Reads for peers rest in the same way, and were left alone. Their time leaves out the wait behind writes, and a peer has two turns at each of six operators.
