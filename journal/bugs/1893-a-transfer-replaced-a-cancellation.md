# 1893: A transfer replaced another folder's saved cancellation

**Found by** an independent test of the mends.

**How it showed.** One folder cancelled a load under the old version, and its withdrawal was saved. Before that version's next close, another folder posted the load under the successor, and a carrier won it.

**Cause.** A withdrawal counted only once it was listed. Until then a transfer was signed over it.

**Mend.** No transfer is signed over a withdrawal that the operators show. The load waits for the listing, and then is cancelled. A cancellation that is signed at the same moment as the transfer can still lose, and is then not called `cancelled`.

**Test.** `no_transfer_replaces_a_saved_cancellation` (cli).
