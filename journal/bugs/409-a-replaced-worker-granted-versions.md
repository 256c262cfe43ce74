# A replaced worker and its successor both granted versions (finding 109)

## How it showed
An attack on [reservations](345-versions-are-reserved.md) found it. A shard moved away from a worker that was cut off from its control node, and two other
operators' workers did not hear of that. A bidder reserved at the new worker, two honest ones and two cheaters, and signed a bid that was not saved.
It lost its folder. Its next process reserved a *lower* range at the old worker, the two that were behind and the same cheaters.
Its amendment was saved, and the older bid stood.

## The cause
The two quorums shared one honest operator, but no honest worker. The new worker granted as soon as the log had its incarnation. That takes only five
control nodes, so a quorum could still be found in which nobody knew that the old one had ended. Receipts had no such gap, since they wait for recovery.

## The mend
A worker grants nothing until it has recovered its windows. That alone would not do, since recovery also ends once the log has fixed a window. So one whose
disk has missed an incarnation also waits until five peers have seen its own, or its siblings have handed the shard over (`worker::shard::succession`).

## The test
`if_an_earlier_process_met_a_new_worker_and_a_later_one_its_predecessor`, in `crates/client/tests/bidder/versions.rs`. Either wait alone passes it: no test stages windows
that are fixed while the new worker recovers.

## What it cost
Workers have two more notes, and after a restart their grants wait as their receipts do. A worker on a new disk, with no handover and with two peers away, does not rejoin until one is back, even if the log has
fixed all its windows. Until then a bidder's process that has no range yet cannot bid in that shard.
