# 1734: Another device's board calls a load cancelled while its auction is open (open)

**Found by** an independent test of the mends.

**How it showed.** The row said *Cancelled*, and a carrier then won the load.

**Cause.** `#fate` in `posting.js` goes by this folder's loads alone.

**Mend.** None was tried yet.

**Test.** None yet.
