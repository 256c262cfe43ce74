# Journals of over 256 MiB were never handed over (finding 76)

## How it showed
A shard with 260 MiB of saved bids, within the default capacity, moved to another worker. The old worker's journals were refused every 2 s. If two cheaters kept silent, the shard was not rebuilt.

## The cause
The journals of all live windows went in one frame. Both sides gave the whole exchange 10 s, and the new worker opened every journal in memory.

## The mend
The new worker asks for about 1 MiB of one journal at a time (`worker::shard::handover`). The old one reads that journal into its spool.
The sheets go straight into the new worker's intake and its journal, and the next piece is asked for only when the last is being written. So it holds two pieces, and an index for each sheet and each entry of a book.

What the journals have promised (the book, the sealed books, the close) counts only once every journal of every disk in the chain has been read to its end (`intake::estate`).
A handover that is cut short has left only sheets that are in no book. The old disk is not changed, and offers itself again.

No timer limits a piece. The new worker repeats its question each second, and the old one says that it has sent the answer. If that comes first, the answer was lost.
Whether the old disk is current is asked last, since the witness judges a journal as it is opened.

## The tests
In `lab/tests/large_handover.rs`: `a_shard_with_260_mib_of_bids_is_handed_over`, `journals_are_handed_over_on_a_slow_link` (16 s for each piece), and
`a_handover_that_loses_frames_or_either_of_its_workers_starts_again`. In the last two the new worker hears no peer, and its journal must have every sheet of the old one's.

## What it cost
The messages of a handover have changed. It takes a round trip and a sync for each MiB, and two round trips more for each window. One that is cut short starts from the beginning.
The old worker needs scratch space for its longest journal, as it does when it starts.
