# The shuffle and postings beside the worker's mends

## The problem
The shuffle and postings were written before the worker's mends of memory, floods and revocation. Their files merged with no conflict, so no mend had reached them.
We read them against each mend. Five things were wrong. None gave a wrong result.

| what | the earlier case | mend |
| --- | --- | --- |
| A link that waited for a rescue kept all that was sent on it, and an operator may have 4,096 | [368](bugs/368-links-that-wait-for-a-carry.md) | It is ended if anything follows its greeting |
| A rescue read a stored record inside the request, and gave up after 10 s. A record that takes longer never came, and a window that has to be cleared again needs it | [441](bugs/441-a-long-carry-never-came.md) | The cutting is a task of its own, which outlives its readers |
| A stream could put 64 MiB of pages into its link's queue, outside the spool's budget, for each sibling that stopped reading | | It keeps 256 KiB there |
| All pages of postings were submitted at once, and again each 500 ms. The link to the control node queues 4 MiB and then drops what comes, seals and results too | [600](bugs/600-a-revocation-filled-the-line.md) | Eight pages are under way at a time. They are repeated only while the log takes none, after 2, 4 and then 8 s |
| The digest that binds a computation to its inputs covered the seals, but not which sheets are struck | | It covers every shard's party seals too |

## Struck sheets
We expected the streams to be wrong, since they carry every sheet that an intake holds. They were right: a manifest leaves out whatever is not in `AgreedSet::sheets`, and that has no struck sheet.
Rescues, postings and participation start from the same list, or from the same list of a stored record. Only tests were missing.

For the digest of the inputs there were two ways.

| option | against |
| --- | --- |
| Each manifest, and each answer to a rescue, names the struck sheets | A new field in two messages, to say what the ledger already knows |
| **Hash the party seals, which the ledger has** | Up to five lists for each revoked party are hashed once for each window and shard |

## A full shard that reopens
Nothing here rests on a full shard. Manifests, rescues and votes on postings wait until the window is agreed. A worker's first close only stops it from holding pages back and from preparing triples,
and a move does not undo that. So a reopened rush has more and smaller frames between siblings. We did not measure it.

## A slow record for a rescue
| option | against |
| --- | --- |
| Longer waits on both sides, as for a carry | Two more timers. Requests for a window that the source cannot answer yet would hold the operator's 32 turns for minutes |
| **A task for each window that is asked about** | A cheater can have each window of the backlog cut once, as it could before |

## What we left
- A rescue asks a further source every 500 ms, and each sends all the pages. So a slow line may carry seven copies. A cap of three, as for records, would let dead sources hold up a result for 10 s.
- The pool goes on making triples up to the close. [242](242-postings-and-groups-under-faults.md) guessed that this made sheets late. We had no quiet machine to show it, and so changed nothing.
  There is a second suspect. From 500 ms before the close, a table sorts its auctions again after every page, and all of the late sheets were due in the last 550 ms.

## Tests
`lab/tests/log/struck.rs` has struck sheets in a stream, a rescue and a listing, and a revocation between a posting and its listing. `worker/tests/rounds/rescue.rs` has the first two rows of the first table,
and `lab/tests/postings.rs` has the pace of pages. The digest and the wait for a short queue have unit tests. No test measures the memory behind a sibling that stops reading.

Two older tests had lost their footing.
- The bidder that overdraws sent each sheet to one operator, which [no longer books it](bugs/361-a-late-bid.md). It now sends each to three, which gives 7/3 quotas where it used to give five.
- The test of a damaged journal of grants took for granted that operator 3 has granted something. Five operators suffice for a grant, and in one of five seeds that we looked at, an operator had given none.
