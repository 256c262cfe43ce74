# Going on after three or four lost disks

**The problem.** Three lost control nodes' disks ended the exchange for good. The refounding of [journal 890](890-refounding.md) takes five disks, refuses a round that was closing, and signs every old head again.
It is safe because five signers share an honest one with every quorum. Here four signers may remember nothing, their machines may run on, and the fifth may cheat. So nobody can show that an open round was never cleared.

## Decisions
| question | chosen | instead of |
| --- | --- | --- |
| Old rounds | Each stays under the genesis in which it was agreed (`Roster::genesis_of`). No record is read or written, and receipts and vouchers hold | Signing each head again. That rewrites every record, cold ones too, and loses the proofs: a voucher cannot be made once its seeds are erased |
| Pads of a void round | New seeds, from a ceremony in the new log | Skipping round numbers: cut-off machines and cheaters can run any number of rounds. Other domains under the same seeds: each cache of keys is by epoch, and three lost disks hold all of those seeds |
| State | The old seeds stay, and the next window opens the carry as after any renewal | Carry keys. They would not finish an agreed round |
| The ledger | Its image, whole, with one function that takes rounds back | A list of fields. Accounts, releases and pools were added on the same day, and crossed with no change |
| A round between its stages | Void as a whole | Keeping its first stages. A round has one epoch, so its later ones would use the old pads. The price is that a rule with state keeps the last round's seeds until its next round is over |
| Auctions posted for a void round | Void | Keeping them. Their terms were in that round, so a load could be sold without its reserve |
| The next close | By the administrators' word | The old schedule, which would close a reopened round seconds after the start |
| Bidding again | The party does it | The client sending its old values. Auctions may be numbered afresh, and a void stage's results may be known |
| The fence | At the report | At signing, as from format 11. Four signers without disks and one survivor would leave the old cluster a quorum |
| A record, book or seed | One report's claim | Three equal ones. One survivor may be all that has it, and a false claim only stalls |
| Bidders' heads as input to the plan | Left out | A head without its record and its carry cannot be built on |

## Traps
The model came first (`verify/models/tests/disaster.rs`), and finds a broken promise without each of eight safeguards. These came from reading the code beside it:

- Early output keys are the same in every epoch, so new seeds did not renew their pads.
- A hidden motion may have used the next serial of the circuits on a kept round.
- The hidden end may have an epoch of the same number, whose pad keys a bidder has on its disk and whose seeds a latecomer has in its vault.
- A party's replaced key still signs in the rounds that were open, and only the party seals held it back. Those are void.
- A cut-off machine has its operator's key, and notes and `Erased` name no genesis. Three of them could have had the successor erase seeds. Links now carry a mark.
- A cut-off machine may still write to its operator's cold store. The successor has a folder of its own there, and reads only kept rounds from the old one.
- A repeated `report` would give up the successor. It names the cluster.
- The witness refuted the rewritten folders. To name it after the genesis would have given a replaced disk another witness than its backup.
- The successor's log began under the founders' keys, although some had been rotated.

## Under load
`verify/scenarios/disaster_under_load.py` ran on real processes, on a busy machine, with two workers an operator and cold stores. The lost operators were killed within 100 ms of a close, and lost their stores too.
Each command was killed until it was quick enough.

| run | outcome |
| --- | --- |
| Five disasters in a row, 8 carriers, 100 auctions, a round every 2 s | 25 rounds and 19,200 saved bids. Every result and balance was right. Four plans finished an agreed round. All seven were ready 11 to 13 s after the first command |
| Two disasters, a round every 0.25 s (most of them empty), old heads in the cold stores | 662 rounds and 72 saved bids, all right. One agreed round was finished. Ready after 17 and 22 s |

No cheater took part in those runs. The tests stand in for them with forged reports, and with survivors that report from earlier copies of their disks.

## Left open
There is no way on without a seed, whether five disks are lost or a cheating survivor withholds it. That would take a ceremony that inherits nothing, and a reset of the state.
