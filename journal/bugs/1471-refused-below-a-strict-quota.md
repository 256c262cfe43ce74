# A party is refused below its strict quota (finding 1471, open)

**How it showed.** A review of the documents and the journal listed it. Under a strict quota, a party can be refused below it after lost disks or colliding uploads.

**Cause.** What a process has drawn counts whether or not it arrived, since a cheater could hold it.

**No mend yet.** We first argued that none is possible while a round's budget is bounded and saved bids must stand. To a new process, a sheet that was lost with its disk looks just like one that two cheaters hold and will bring out at the close.
If it signed those rows anew, each lost disk could add a quota to the agreed set, and the party would [overdraw](1412-overdrawing.md) and lose its saved bids.
The agreed set does not show which sheets were saved, so the others cannot be dropped instead. A budget of three quotas would only move the limit by one lost quota, at a third of the capacity.

**Test.** `bids_that_were_lost_with_a_disk_take_nothing_from_a_strict_quota`, in `client`, is expected to fail.
After two quotas were signed and lost with their disks, the operators show no sheet, and one bid is refused. Crashes and colliding uploads have no such test.

[A second reading](../1272-a-second-review-of-changed-tests.md#three-arguments) found that this argument does not hold. Earlier draws could be sealed as a revoked party's sheets are. That has not been built or modelled. It would take:

- an entry in which a party asks for its sheets below a range to be sealed, and seals for each such request. A party may ask at will, so the log needs a bound on those, and the quota would again hold only for so many losses;
- lists that count only with their sheets. Today a list has only ids, so a cheater could name a sheet that nobody can count;
- draws that begin anew, which workers and clients of protocol 12 take for clashes.

**A floor does not mend it.** A new process could [withdraw all that is below its range](../2300-a-sheet-can-replace-a-series.md), and sign again what it sees. But a sheet of another device may be saved between its reading and its floor, and would be lost though it was called saved.
An exact mend has two steps. A first sheet makes operators refuse receipts below it. The process then reads from those that gave it a receipt, and a second sheet names what stays and begins the draws anew.
