# After `results`, a round's sheets were gone (finding 175)

**How it showed.** An independent tester of the clients left a withdrawal pending, closed the round, and ran `bidder results`. `bidder sheets` then printed nothing for that round, and an agent on the folder said that the party had no bids, though one had won.

**Cause.** A client lets go of a round once its results are marked as read, and does not read its journal at the next start. Asked for that round's sheets, it gave an empty list. So a sheet that was pending never got a fate either.

**Mend.** Asked about such a round, the client reads its journal again. Sheets that have no fate are sent once more, the operators answer from the agreed set, and the fates are journaled. `results` still waits for no sheet.

**Tests.** Both in `crates/client/tests/bidder/read_rounds.rs` fail without the mend.

**Cost.** A round that is asked about is in memory again until the next window is marked as read.
