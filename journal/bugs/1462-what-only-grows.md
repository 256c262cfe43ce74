# Some memory and some files only grow (finding 1462, open)

**How it showed.** A review of the documents and the journal listed it. A worker's resident size creeps up. Snapshots, retired rules, keys of state and bidders' folders only grow, and `bidder` starts ever more slowly unless `results` is run.

**Mend.** None has been tried yet.

**Test.** None shows it. No attempt was made to reproduce it.
