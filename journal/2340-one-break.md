# One break: format 13, and one crate that knows the old formats

## The problem
Format 12 was kept alive by care. Each mend went behind a `protocol >= 13` gate, new fields hid in flags and nameless devices, and new requests were dressed as a `Hello`, since an old gateway hung up on anything else.
Five open bugs (1360, 1367, 1703, 1851, 1905) existed only on those paths. The next changes, to sheets, the ledger, seals, heads and records, could not have been hidden at all. What users had stored still had to open whole.

## Options
| option | for | against |
| --- | --- | --- |
| Protocol 14 within format 12 | No stop | Every old rule stays live for good, since audits replay old logs |
| Refound under a new genesis, as from format 11 | The code existed | Every open sheet needs new sightings, and every head a new certificate. Clients must follow to another id, and that code was about to be deleted with void rounds. Cold stores, journals and agents' folders are all named by the id |
| Keep the id and the log, and switch at a checkpoint | Nothing is signed anew | A node with an empty disk, or an auditor, could be fed the old blocks, which are truly certified, and would apply them by the new rules |
| **Keep the id, and begin a new log** | Sheets, receipts, heads, vouchers and pad keys count as they are. To the nodes it is a restart | The id no longer covers the whole genesis, so the log needs a name of its own |

Only the last was built. The others were judged by reading.

The genesis gains a `migration`, outside its id and inside its signatures. `Roster::log_id` hashes the whole of it, and names the log in votes, checkpoints, snapshots and greetings. Views and checkpoints count from zero,
because the archive and the cold store number their volumes by them. Incarnations count on. A refounding resets them, but under an unchanged id a cheater could then replay an old announcement, or a superseded ceremony whose seeds are gone.

## Reading the old ledger
No disk has the ledger at the log's end, only a snapshot and the blocks after it. Blocks may hold entries that the ledger rejected, so replaying them takes all the old rules. Asking the old binary for a last checkpoint would have
needed only the types, but the archives in `verify/formats` have none, and neither has a cluster that is already stopped.

So `crates/protocol` was copied, and pruned by a script that deleted whatever the compiler called dead: 589 items in one pass. 7,500 lines remain, which is the price of this design, and more than all the live paths that it let us delete.
The golden vectors of the copy are line for line those of 4760f03e.

A public type is converted by a struct literal, so a new field fails to compile there. That was the aim for all types, and the ledger misses it: its fields are private, so it is written as a tuple of fields, and a change shows only
in the tests. Those take seconds, and verify every converted record, head, sheet and proof. Transcoding by field names was rejected, because a renamed field would be dropped in silence.

## What a plan refuses
- **An agreed window without three holders of its record.** Computed again, it would get another head, since a head covers the record's size.
- **A pending block that would change the ledger,** unless all seven have reported. It may be final on an absent disk. Format 11 always refused this, which sends a busy cluster back to the old binary. With seven reports no honest operator can have acted on it.

It also refused a retired version of a rule that had rounds left, until [2340](bugs/2340-a-win-under-an-earlier-version.md) was mended.

## What it costs
A stop of all nodes, and room for a second copy of each folder and of the cold store, which is read and written once. `audit` starts at the migration. A welcome is two bytes longer. Nothing was timed.

## What went wrong
- Raising the first protocol failed 19 unit tests. Their fixtures had been on protocol 12 all along, so they tested rules that no new cluster ran. Eight were about protocol 12 itself and went, and eleven were ported.
- Format 13 could not start on protocol 13, as the rule had been: released clients know that number. It starts on 14.
- `refound` chose its procedure by the subfolder `format-12`, which stays. A later disaster on a migrated cluster would have been taken for a repeat of the migration. A mark in the exchange folder decides now, and a test loses four disks after a migration.
- The test that kills the migration first compared the cold store's half-written temporary files too, and failed. It now leaves those out.
- The new archive first had 78 rounds, and no head went cold. A whole volume of 64 always stays on the disk, so it takes 129.
- An old client cannot be given a new message without keeping its types in the gateway. It says that too few operators answer, and asks whether they are on its release. From now on a client says outright that it cannot read their welcome.
