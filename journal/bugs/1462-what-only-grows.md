# Some memory and some files only grow (finding 1462, open)

**How it showed.** A review of the documents and the journal listed it. A worker's resident size creeps up. Snapshots, retired rules, keys of state and bidders' folders only grow, and `bidder` starts ever more slowly unless `results` is run.

**Mend.** None has been tried yet.

**Test.** `motions_that_leave_all_as_it_was_leave_the_snapshot_as_large` (protocol) is expected to fail: each motion adds 34 bytes. None shows the other kinds of growth.
