# The fourteen contradictions among the documents

An independent list of the promises found these at 8ac24a05. Where the stronger sentence is what users need, it stays, and what falls short of it is a bug.

| the stronger sentence | what stood against it | settled |
| --- | --- | --- |
| A saved bid will count | A refounding voids it | It stays. [1410](bugs/1410-a-refounding-voids-saved-bids.md) is open |
| Two copies of a folder cost no bid | They make an operator faulty | The first is of a worker's folder, and the second of a control node's. Both now say so. The second is [1409](bugs/1409-old-state-that-a-node-cannot-notice.md) |
| Overload is no outage | It could move a close | It stays. [1463](bugs/1463-starved-workers-moved-the-close.md) is mended only in the simulator |
| No party costs another a bid | Many can make sheets late | P27 stays, and [1468](bugs/1468-many-cheating-bidders.md) is open. The sentences on quotas now speak only of room |
| `admin` refuses what could overrun | Three cases passed | Those are mended. [1467](bugs/1467-an-auctions-time.md) is open |
| A worker stays within `memory_mib` | Nothing enforces it | P52 stays. [1451](bugs/1451-nothing-enforces-memory.md) is mended in part, and [1447](bugs/1447-an-outvoted-operator.md) is open |
| After 503 nothing was sent | A posting's terms go first | They are sealed, and count for nothing without it. The manual now says that |
| The page shows every failure | An offline phone's bid got no answer | Mended in [1449](bugs/1449-a-bid-without-an-answer.md) |
| A pending bid is on disk | A held one may not be | The agent and `bidder` sync held sheets before they answer. The page on histories now says that |
| Any version's award can be proved | Not after `bidder init`, nor of format 11 | Both are mended, the second in [1416](bugs/1416-no-proofs-of-format-11.md). The first has a test now |
| An output from before an admission lasts for good | Only until its seeds are erased | The first is true, and has a test. The list of checks was out of date |
| A new device reads all earlier results | A phone's awards started anew | Mended with the awards of every new folder |
| Bidders back up only their key | Standing bids and loads are only in the folder | The operators must not hold those secrets. The manual now advises a backup of the folder |
| A load is never awarded twice | Its file after a restore was a new order | Mended in [1401](bugs/1401-a-new-folder-reposts-what-has-ended.md) |
