# A damaged journal's readable sheets were given up

**How it showed.** An independent check spoiled one block in the journal of each of five workers, in the simulator. Every sheet could still be read on all five disks. The
workers set the files aside, rebuilt from each other, and published the round without its saved bids.

**Cause.** A journal that was set aside was emptied, and nothing reads the copy.

**Mend.** After the copy is durable, only the header is reset (`Host::salvage_journal`). The damage then passes for a torn tail, and the records before it stay. The shard's
history is forgotten first, as before, so the disk counts as an old one that knows it.

**Tests.** `a_bad_block_at_every_signer_loses_no_saved_bid_that_can_still_be_read` in the lab's `old_disks`, and
`a_salvaged_journal_keeps_the_records_before_its_first_bad_page` in `simulator`.

**Cost.** None. Records behind the first bad page are still only in the copy, since nothing says where the next of them begins.

**An independent attack**, by reading only, found nothing. A kill at any step of the salvage repeats it, no earlier copy is written over, and a disk whose history is forgotten hands no shard over.
