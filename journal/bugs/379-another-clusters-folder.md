# A worker took another cluster's folder for its own

**How it showed.** An independent check founded a new cluster, and left the workers their old folders. They took the old cluster's records for the new one's. Sound bids
were refused as late, and the round never closed.

**Cause.** Nothing in a worker's folder named its cluster.

**Mend.** A folder names its format, and from its first use its genesis, its operator's key and its kind of node. Any other node exits with 1 on it, and changes nothing.
Admitting the folder again does not undo that. The control node gives the genesis together with the holder of the seat, which is the first thing that a worker acts on.
With the genesis only in the ledger, which comes later, another cluster could have seated the folder or retired it first.

**Tests.** `a_worker_stops_on_another_clusters_folder_and_leaves_it_as_it_was` in `worker`, and `a_folder_stays_its_clusters_and_its_owners_even_if_it_is_admitted_again` in `folder`.

**Cost.** The formats of the folder's record and of the feed have changed. A folder's first use takes one more sync.
