# Scratch files take the disk that the record needs (finding 74, open)

## How it shows
64 members of `netting` send under 1% of their default quotas. With disks of 20 MiB, every worker stops with `No space left` when it stores the record, and does the same after each start.

## The cause
Nothing prices or bounds the scratch file, and it is freed only after the record is stored.

## The mend to try
None has been tried yet. State a budget for scratch, refuse quotas whose gates exceed it, and leave the journals their room. A cap alone would turn this into a kill for memory,
since a failed write keeps the bytes there.

## The test
`verify/scenarios/74-scratch-fills-the-disk.sh` is expected to fail.
