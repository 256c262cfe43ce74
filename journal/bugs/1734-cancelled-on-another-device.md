# 1734: Another device's board called a load cancelled while its auction was open

**Found by** an independent test of the mends.

**How it showed.** The row said *Cancelled*, and a carrier then won the load.

**Cause.** `#fate` in `posting.js` went by this folder's loads alone.

**Mend.** Without such a load, it goes by the reference's rows of earlier rounds, which the exchange gives to every folder.

**Test.** "another device does not call a load cancelled while its auction is open" in `loads.test.js`.
