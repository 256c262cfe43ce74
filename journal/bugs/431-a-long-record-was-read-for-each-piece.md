# A stored record was read whole for each piece (finding 131)

## How it showed
With nobody cheating, an auditor had no record of 1.2 GiB after 280 s in the simulator. The four workers had read it 29 times.
With 25 MiB, one bidder that kept asking about two other rounds held the auditor up for over 5 s, where it takes 0.04 s.

## The cause
A piece came from the one record that the record reader keeps, and its asker paid for reading all of that: a second for each 32 MiB. The reader keeps a record for 20 s,
or until anybody asks about another. So the asker could pay for the whole record with each piece, and its debt could outlast its own timeout. Workers fetch in the same way.

## The mend
All pieces but the last are equally long, so the place of each in the record's journal is known. `worker::shard::piece_reader` reads only that piece, checks the checksums of its pages,
and charges only for it. It has its own queue, so no piece waits for the reading of another record.
A bad page, or a first piece that opens no certified record, makes the worker fetch the record again.

## The tests
`questions_about_other_rounds_do_not_hold_up_an_audit` in `lab/tests/records`, and `one_record_of_a_finished_journal_is_read_by_itself_and_damage_is_an_error` in `simulator/tests/journals.rs`.
The run with 1.2 GiB takes 28 GiB of memory, so it is no test. With the mend that record came in 35 s.

## What it cost
A piece is read from the disk each time that it is asked for. A peer gets 32 MiB a second, as a bidder does.
`Host::read_finished_record` knows how the journal's library frames an item.
A request for a piece no longer decodes the record. So one that is garbled under good checksums, beyond its opening, is noticed only when a bidder asks about that round. Nobody accepts it.
