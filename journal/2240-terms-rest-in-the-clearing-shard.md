# Terms rest in the clearing shard

## The problem

A load was posted again for each run by its shipper's agent, with freshly sealed terms. So it needed a running agent, ran only in
every second round, and each folder had to work out its life for itself. Once the ledger holds a load, every run needs its sealed terms with the
shipper away. Three things stand in the way.

- Terms are under the pad of their sheet, whose seeds are erased an hour after their epoch's last use. Keeping those seeds would keep every
  bid of that epoch open to whoever later steals three operators' disks.
- An auction's shard is its number modulo the number of shards, and a load has another number in each round.
- The operators must know that a run has awarded its load, even under a rule that tells the winner only to the two sides (2109).

## Where the terms are kept

| option | for | against |
| --- | --- | --- |
| Read the sheet from its old record for each run | Nothing new is stored | Old seeds must stay for the longest load, and clearing waits for a cold store |
| Keep the ciphertext in the ledger, and vote a new one back in each epoch | Any shard has it at once | Every live load's terms cross the log in every epoch, on a path that runs once a day. Carriers' resting bids could never go this way |
| Keep shares on each worker's disk | No opening | Nothing on a worker's disk is secret today, and a lost disk would need a resharing |
| **Hand the ciphertext on from window to window, as persistent state is** | It is certified, so records, spares and lost disks need nothing new | Each record has a copy |

We built the last. The ledger has a load's terms only for the round that makes it.

The design put these rows outside the record, and kept four rounds of them. That is needed for carriers' bids, which would take 305 GB a day at
rounds of 10 s. Terms are one row a load, and a second store would need its own recovery, mirror, handover and scrub. So they are in the record,
and resting bids will have to move them out.

## What names a pad

The design named a row's pad by its load, its input and the window that gave it. The model (`verify/models/tests/resting_terms.rs`) breaks that
as soon as a window can be agreed twice, as it can at five faults: two changes of one load's terms then get one pad. Naming the pad by the window's
agreed set mends it, for 32 more bytes a row.

A row's pad is instead named by a hash of the place in its sheet's pad and the ciphertext that it first came in, under keys of its own party. Those fix the value.
So no pad covers two values whatever becomes of windows or shards, and no argument about numbering is needed, as it is for carry pads. It costs 16 bytes a row.

A row could stay under its sheet's pad until the epoch ends, which would save one exchange in most rounds. We open it in its first window. A renewal of the seeds then takes the
path that runs in every round, and a row has one form.

## Which shard keeps a row

The shard in which its load last ran, and for one that has not run, its id modulo the number of shards. A shard that lacks the terms of one of its runs
reads all other shards' rows, page by page, as it does for persistent state. That happens when the round is listed, and not after its close.

So with W shards an operator reads its resting terms W − 1 times a round, between its own machines. The design had the id pick the clearing shard, which would save that.
But auctions are numbered densely, and the table, the quotas and the bidders' questions all go by number modulo W. That change pays off only with resting bids.

## Saying that a load is awarded

`output awarded to operators` is opened like a public output, and is kept out of the result. It is in the shard's record beside the results, and not in a
result's digest: a view would have to show its hash, and the hash of a bit or of a party's number hides nothing. The label checker reads `operators` as `all`.

A rule that tells nothing gets one run for each load, which ends as "ran". We first meant to let such loads expire. But "expired" promises that nobody has the freight, and such a run may well have awarded it.

## Changing terms

A change is an ordinary bid in the load's open auction. The shard finds it in the agreed fragments, beside the clearing, and it rests. The third run with a change is the last.

That bound does little today. Carriers bid anew in each run, and a shipper can post the load again under a new id. It starts to matter when carriers' bids rest,
since those will stay through a change of terms and die with the id. A poster that equivocates on its terms gets no further run, because a run without terms can cost it more under a rule that reads absent terms as no limit.

## What it costs

These are worked out from the encodings, and not timed.

| | `lane` |
| --- | --- |
| a load with one run | no opening and no row. Its result names it in 2 to 4 bytes, and its end is in one record |
| a load that rests, in each window's record | about 33 bytes, of which 5 are its terms |
| opened, for each load and seed epoch | 40 bits, and no triple |
| a window that opens any | one more exchange, after the batches of its last stream |
| 100,000 resting loads | 3.3 MB a window: 0.5 GB a day at rounds of 10 minutes, and 29 GB at 10 s |
| memory in the capacity, for each posting | 14 KB with one shard and 62 KB with twelve, beside 18 KB for its auction |

Most of the last is the ledger's: a party may hold 16 loads for each posting of its quota, and every worker has those of all shards. It is priced at its worst case
and with no margin, where the other prices have one. A margin would have halved the postings that twelve shards admit, for loads that the benchmark never holds. Live loads should become a limit of their own.

A party's news comes first in the record, so that following a chain reads a piece or two of each record, and no sheet.

## What the checks found

The model has 113,117 states, and each of its seven safeguards is needed. The simulator states the ledger's rules a second time, and holds every listing, result and answer against them.
Its first 60 seeds with lasting loads passed, with 249 runs on rested terms, 237 moves between shards and 80 awards.

The wrong guesses were in the tests. Arbitrary terms and offers almost never make a deal under `lane`, so a test of the audit changed no award and could not fail. It now asserts that each change changes something,
and uses a rule that awards one run in four. Zeroing all resting ciphertexts from one round on also passed the audit, rightly: an auditor cannot tell what a new pad should give, only that a row which needs none is unchanged.
