# An independent check of the refounding, snapshots and cold stores

All runs were on real, unpatched processes, on one busy machine. None lost a saved bid or a published result, and none gave a wrong result.

## The refounding
Release 5a4d5fe7 made each cluster, and the runbook's steps carried it over. The rules were compiled by `compile-rules.sh`, whose first build took three minutes.
In the first two runs, the old release went on with a copy and was given the same bids. In the others, results were held against the saved bids.

| run | outcome |
| --- | --- |
| `budget`, `best_and_final`, `tender` and `secret_winner`, on two workers an operator, after three rounds and new seeds. One worker was drained, and one operator had been down for a round. There were amended and withdrawn bids, two open rounds, a round between its stages, unread private results, a revoked party in each rule, and an agent. `report`, `sign`, `finish` and `bidder` were killed about 500 times in all. Six operators started, and the seventh finished three rounds later | Of 930 lines of results and sheets, four differ from the old release's, in the random ids of new sheets. All 807 files of the old journals kept their bytes. Four audits passed. It ran twice, the second time with cold stores |
| 23 more examples, on four operators and on seven, some compiled for 60 ms. One round was cleared before, one was bid before and cleared after, and one came after | All 864 lines of results equal the old release's |
| Five reports, and one worker's folder lost. An agent had two pending bids. Two bidders kept only their keys. The old release was started on the new folders of a control node, a worker and the agent | The pending bids were saved and counted. The bidders amended carried bids and read old private results. The old release did no harm |
| Rounds by the clock. All nodes were killed 3, 12, 30 and 80 ms after a close | The first was carried with its round open. `plan` refused the other three, and took them once the old release had published the round |
| The same, killed before a close that then passed, five times | The close moved, and the saved bids counted |
| The old release took a bid, or cleared a round, between `report` and `sign` | All seven refused to sign |

We looked for a mask that is used twice, and found none. Triples get a new serial, and a window's outputs and carry are masked only once it is agreed. Any five signers include an honest one
that has the agreeing block, and that one refuses. Five signatures leave the old release four operators at most, and each honest operator joins one plan. So no round is cleared twice.
That is an argument: no cheater took part in these runs.

## Snapshots and cold stores
These ran `budget` on three shards, with a snapshot every two rounds and `keep_rounds = 1`. Between faults, folders with only the buyer's key read every round and proved an award of each, and a party audited.
Winners and balances were held against a plain program.

| run | rounds |
| --- | --- |
| An old disk, and a new one beside a good store. Then every operator lost its disks and its store, two at a time. Then a quarter of two stores' objects were damaged, and one, two or all seven operators' nodes were killed at random for 35 s | 54 |
| The same on the first refounded cluster, whose format-11 windows went to the stores too | 51 |
| Half of five stores' objects were removed, cut, flipped or replaced by another window's, and two windows were swapped in a sixth. Then one store was emptied, one went back, and one was moved away. Then one operator removed its `[cold_store]`, one drained a worker, and two were down | 33 |

## What was found
- **`prove bids` said that a carried bid was not saved.** Its receipts were for the old genesis and are not kept, and the client took no receipts for no bid. It now says that the bid counts and cannot be proved.
- **An old disk beside a newer store kept its intake journals for good.** Such a journal goes when the window's record is stored, and a cold window already counts as stored. A crash in a thaw leaves one too.
  That cost only room. The worker now fetches such a window once, as it would without a store. A repeat of the first run then left none, and passed with 55 rounds.
- A store's folder that is removed while the worker runs is made again, and filled from the peers. We left that.

The two loops from `Window::first` in the worker's `shard/mod.rs` are otherwise right: they pass over cold windows, and a horizon that goes back makes each of those required again.

## The changed tests
- The lab's `inspect` still checks the ledger of the whole log. Its comparison with the snapshot is an addition, and is skipped if the two heights differ.
- `memory.rs` leaves out a volume's first record, which is not a block. Its allowance cannot grow by that.
- The test of five operators waits for the results before it stops vouching, and has all its assertions. That commit also cut the model to one sheet, as [journal 890](890-refounding.md) says.

## Our own mistakes
The old release waited for ever on a second copy of a cluster, with one operator away. We had run on the first copy, whose witnesses were still there, and it went on once we removed them and started all seven.
A close that we set seven seconds ahead came later than that, so five kills that were aimed at it fell before it. They are the fifth row above.
