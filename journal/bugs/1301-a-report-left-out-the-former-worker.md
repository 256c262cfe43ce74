# A report left out the worker from which a shard had moved

Since [the same cluster goes on](../2320-the-same-cluster-goes-on.md), `finish` moves nothing, and the workers hand over as they do at any time. No seal is forgotten before five have stored its round, so none is lost at four faults.

**Found by** an independent test of storage, on real processes.

**How it showed.** Four operators lost their disks. The three survivors stopped their serving workers 12 s before their control nodes, which gave the shards to the spares. The plan voided
rounds that every survivor had on disk, and round 2 ran again with another winner. With secret state no plan could be made, and the folders were fenced by then.

**Cause.** A report covered one folder for each shard: the one that the vault named. The spare had nobody to fetch records from, so it had none.

**Mend.** A report is the union of all workers' folders (`disaster::inventory`). `finish` gives each shard to the worker with most of its records, and copies the other records and vouchers there.
It merges the books of an unfinished round by the intake's own code for a handover.

To choose the best folder would have passed the script. It fails if a shard has moved and the new worker has stored a round before it has fetched the old ones, or has acked a seal that the old one never saw.

**The same mistake elsewhere.** Each of these also gave up, or could not report, what a survivor had:

| case | now |
| --- | --- |
| A power cut left the bare name of a window's books, so its record did not count | The report first runs the check that a worker runs at its start |
| A worker's disk was mounted only after the report | `plan` and `sign` compare the report with the folders |
| One missing record voided all later rounds, although those were stored | That round is declared lost, and none before a stored round runs again |
| A control node with a damaged snapshot and a cold store was fenced, and could not report | The report replays the cold blocks, as the node would |

**Cost.** `finish` copies the records that the best folder lacks. `plan` and `sign` read the open rounds' books once more. Reports keep their format.

**A round that no survivor had stored.** The ledger forgets a round's seals once four more are agreed, and a worker that was behind acked those all the same. With three slow disks on real processes, the plan called round 0 lost.
A worker now acks no seal until it has stored the round four before. So five operators have each forgotten round, and one of any three. In the same run, the successor then finished round 0.

That costs availability: beside two operators that are down or cheat, a worker that is four rounds behind holds up the close until it has that record. To carry old seals in the reports would cost none,
but a snapshot leaves them out, and the successor's ledger would have to remember more than its image does.

The test is `no_round_is_forgotten_on_the_word_of_a_worker_that_has_not_stored_it`, in the lab. It replaces one that deleted the survivors' records afterwards, and so staged a state that they can no longer reach.
`verify/scenarios/1301-slow-disks-before-a-disaster.sh` goes through the refounding too.

A shard that has ended acks nothing. But the ledger already waits for its voucher of the round three before, which five operators sign only once they have stored the record.

**Tests.** The first four of `disaster::survivors` in the command's cluster tests, which all fail with the binary of 8ac24a05. Also `nobody_signs_a_plan_that_lacks_a_disk_which_it_has_mounted_since_its_report` in `refound`,
`one_journal_gets_the_sealed_books_that_were_spread_over_several` in `intake`, and the safeguard `ReportsEveryFolder` in the model.
