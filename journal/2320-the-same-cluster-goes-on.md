# The same cluster goes on after lost disks

After three or four lost disks we used to found a successor, and void the open rounds. [Bug 1410](bugs/1410-a-refounding-voids-saved-bids.md) showed that no plan can keep their bids if five operators are lost or lie.
But at four faults an honest survivor has all that was saved. So we now promise everything at four, and say that nothing can be promised at five. The rules are [G5 to G10](../docs/protocol/recovery.md#after-a-disaster).

## The plan is a block

Five administrators sign ordinary finalizations by hand: one for the highest notarized chain, and one for a block with a `Resumption`. Archives, followers, auditors and bidders take those as any others.
No node votes for such a block, so the finalization is all the proof that the entry needs. Nodes then fetch seeds, records and books as after any lost disk.

| design | why not |
| --- | --- |
| A successor that keeps the open rounds under their old genesis, as in 3300220a | Every sheet, receipt and head needs to say which genesis it is under, and every client must learn of the successor |
| Let the empty disks vote again on their administrators' word | A lost machine that runs on has the same key, and votes in the same views |
| Extend only the longest final log | A block can be final at the lost machines alone. A survivor has only its notarization |
| Keep the seals of windows that are not agreed | A sealed book has five holders too, but its signer may have sealed again unseen. Sealing anew costs nothing |

## Masks are named by the branch

With a fifth fault, the lost machines and two cheaters can clear an open round unseen, on other bids. The same pad would then cover two results.
The plan was to name each stream by the agreed set. But triples are made before the set is known, and every old output and carry would have needed its old name. So masks are named by the hash of the last resumption, which covers a fresh nonce of each survivor.
A cluster that never resumed has no branch, and its heads keep their bytes. A window that was agreed before keeps its branch, so it gets the same head wherever it is computed. Only its gates get new masks, since its circuits may differ.

## What it costs

- At five faults, a withdrawn bid can win and a round can get a second result. Before, that round was declared void. `refound plan` says how many cheaters it bears.
- A survivor that withholds its books keeps the open windows waiting, until the other survivors' administrators vouch for their disks.
- A rule whose agreed round has lost its bids or state in every report is `STUCK`: it takes bids, and clears none. Before, it was stopped and refused them. [Entry 2241](2241-loads-and-lost-records.md) has it stop again.
- A head grows by 32 bytes after a disaster, and the ledger by a window for each rule.
- Void and cut rounds, stopped rules, the withholding of results, and the clients' search for a successor are gone.

**Not built.** Clients could send their saved sheets again after a resumption. That would bring back a hidden withdrawal at five faults, if its bidder is there in time, but promises nothing.

**Tests.** The model `resumption.rs`; `disasters` in the simulator, with lost machines that run on and a survivor that hides what it can; `disaster` on real processes; and the drill.
