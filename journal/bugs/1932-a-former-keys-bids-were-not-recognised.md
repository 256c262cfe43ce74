# 1932, 1933 and 1936: A folder did not recognise its party's earlier bids

**Found by** an independent test of the clients.

| finding | how it showed |
| --- | --- |
| 1932 | After a device's removal, a file that was sent again brought back a withdrawn bid unasked, and it won |
| 1933 | After a device's removal, the other device's standing bid did not confirm the offer that the first had made |
| 1936 | Under a rule with commitments, such a file always brought withdrawn bids back |

**Cause.** `Client::has_signed` said "another value" where it could not tell. It knew only the present key's pads, and it drew a fresh nonce for its guess.

**Mend.** A folder keeps the pads that it fetched under former keys, and now reads them. A guess takes the nonce from the signed bid. "Cannot tell" is an answer of its own:
a file then needs `revive`, and a standing bid leaves the answer to its owner.

**Other ways.** To confirm whatever has the standing bids' mark would work on a new device too, but a thief can put that mark on any price.
For the same folder, its journal's values would have done, but not for 1933.

**Tests.** `accounts::former_sheets` (cli). Without the mend two of them fail, and the third was still waiting for its confirmation after three minutes.
