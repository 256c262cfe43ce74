# A failed sync was believed at the next start

**How it showed.** An independent check put the workers' folders on ext4 over a thin volume, and filled its pool for a moment. The workers stopped, as they should, and were
started again. After the next reboot a bid that had been saved later was gone, and the wrong carrier won. Nobody cheated.

**Cause.** When Linux cannot write a page, it reports that once, marks the page clean, and keeps it in its cache. The next process read the records from there, and its
sync had nothing to write. It gave receipts for them, and appended behind the hole. After a reboot the journal was cut at the hole. Every journal opened in this way:
votes, published heads, the bidder's sheets and keys, and the vault, which then destroyed the only vault that was on the disk.

**Mend.** Opening a journal writes the whole file back over itself and syncs it, before any record is given out (`host::journal::file`). If the disk still fails, the
journal does not open. That is the default, so a new kind of journal is safe without a thought. Only those that are known to have been synced after their last append
are read without it: stored records, and the full volumes of the log and of the results.

The simulator's disk now fails a sync as Linux does, and seeds from 6,000,000 on draw that fault.

**Tests.** `what_is_read_back_after_a_failed_sync_outlives_a_power_cut` in `simulator`, and `a_vault_whose_sync_failed_is_made_durable_before_the_older_one_goes` in
`control`. The planted bug `failed-sync-believed` removes the mend. `verify/scenarios/failed_sync.sh` does it on the real kernel, where there is a loop device.

**Cost.** A start writes the journals of the open windows once more, and a bidder's command those that it opens. On a file system that copies on write, a node therefore
needs that much free space to start.
