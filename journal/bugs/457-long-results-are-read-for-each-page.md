# One bidder could make another pay for a stored record with each page (finding 157)

## How it showed
A bidder fetched 200 MiB of results of a round that was no longer among the workers' latest three. That took 6 s in the simulator.
While another bidder asked about two other stored rounds ten times a second, it took 417 s. The results were right, and nothing was lost.
An independent attack on the mend of [69](369-a-false-record-took-gigabytes.md) found it.

## The cause
It is the sibling of [131](431-a-long-record-was-read-for-each-piece.md). A page and its proof were cut from the decoded record, of which the record reader keeps one.
Any question about another window dropped it, and the next page cost its asker the whole record again. A gateway holds back all of a party's requests while it is in debt, its bids too.

## The mend
A bidder's question about the results in a record of over 2 MiB leaves an *index* in memory (`worker::shard::page_index`): where each result lies in the record, and their Merkle tree.
Once the record has been dropped, a page is read from the pieces that it lies in, and its asker pays for those alone. One result that takes several pieces of a page is read whole only for the first.
The bytes are those that the whole record gives, and nothing on the disk has changed. An index is void once a record may have been written again, since another copy may have other signers.

A shard keeps 32 indexes, each for five minutes after its last use. The one to go is of the parties that use the most, and of those the shortest record's.

Three smaller changes were thought through and dropped. If a second reading were free, two bidders could have records read for ever at no cost.
If whoever drops a record paid for reading it again, a cheater could put an honest bidder in debt. If a record stayed for as long as it is used, it would keep the next round's carry waiting.

## The tests
`questions_about_other_rounds_do_not_hold_up_long_results` in `lab/tests/records` gives the download 12 s. The module's own tests compare every piece with the whole record's, and flood the indexes.

## What it cost, and what is left
Up to 2.4 KiB of memory for each auction, within the 8 KiB that the capacity prices one at. A page from an index costs whole pieces of 1 MiB.
A party's own sheets of a stored round (`MySheets`) are still cut from the whole record.

## The second mend
32 parties together, each asking about another stored record that is as long, could still take a bidder's index. To refuse the newest index would have passed that test, and let the same 32 keep a latecomer out.
An index in memory for every party takes more than the capacity prices. So an index that must make room now goes to a scratch file (`page_index::shelf`), once for each record.
Its party then pays some 44 bytes for each auction to have it back, and not the record. The file is dropped after five minutes without use. Its room is not priced: like the records, it comes on top of `disk_mib`.

`many_parties_together_cannot_take_a_bidders_index` asked only which index leaves memory, and was replaced. Now 64 other parties come before each piece of a long page. The bidder must get the true bytes, and pay under 2,000 bytes for its index.
No whole cluster was run with 33 long records.
