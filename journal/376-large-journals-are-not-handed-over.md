# Journals of over 256 MiB are never handed over (finding 76, open)

## How it shows
A shard with 260 MiB of saved bids, within the default capacity, moves to another worker. The old worker's journals are refused every 2 s. If two cheaters keep silent, the shard is not rebuilt.

## The cause
The journals of all live windows go in one frame.

## The mend to try
None has been tried yet. Send them in pieces, into a spool. Both sides give the whole exchange 10 s, and `Intake::inherit` opens every journal in memory, so those must change too.

## The test
`a_shard_with_260_mib_of_bids_is_handed_over` in `lab/tests/large_handover.rs` is expected to fail.
