# Looking for the fork's siblings

The fork of [journal 100](100-consensus-epochs.md) got past hundreds of thousands of seeds for a plain reason: in the simulator, a process
that was replaced was always dead. So we taught the simulator otherwise, and wrote a model.

## Replaced processes in the simulator
A machine can now give up its address and keep running. A caller reaches the old process if it is cut off from the new one. The new fault
replaces up to t + 1 control nodes, or workers, in turn. Then it splits the network, so that the cheaters and some others reach only the old ones.
The network also loses whatever would tell an old control node of its successor.

No cheater is needed. Three old processes and two honest operators are a quorum, and so are the three successors and the other two.
`crates/lab/tests/replaced.rs` stages that, once with control nodes and once with workers.
The first of those tests passed even with epochs taken out: no seal found five holders on the old side, so it had nothing to order.
It now restarts a worker there, and without epochs two final blocks conflict. The second loses a saved bid if receipts of earlier lives count.

The fault is drawn from seed 500,000 on, so that the seeds which we keep as tests still stand for the same scenarios.
The first 100 such seeds pass, and 22 of them reach replaced processes.

## Can a replaced worker lose a saved bid?
We found no way. The argument for receipts never needed the old worker to be dead, only that its receipts name its life.

Take a sheet with five receipts that stand, three of them honest, and some of those from replaced workers. Look at the first of their
successors to recover. It heard from five of its six peers, so from one of the other two honest signers. That one had not been replaced
and recovered yet, so it was the very process that signed. If it signed before it reported, the successor has the sheet. If it signed
afterwards, its receipt shows the new life, and the old worker's receipt does not stand. Later successors get the sheet in the same way.
The old worker's seals and holds are refused by the ledger, and all else that it sends follows from the log.

The argument has one soft spot. A worker that restarts on a *copy* of a disk looks whole, and its report counts before it has recovered.
That is the known risk of restoring a backup, whether the old process is alive or not. [Journal 124](124-four-loose-ends.md) stages it.

## The model
`crates/models/tests/consensus_epochs.rs` has four operators, one cheater, and successors on empty disks beside processes that never stop.
The real ledger, `Succession` and `Final::cut` decide who is named and where epochs end. Simplex is reduced to the rule that makes it safe.

| successors | blocks | states | one core |
| --- | --- | --- | --- |
| one | 4 | 1,501,831 | 20 s |
| two of one operator, which race | 3 | 1,259,011 | 14 s |
| one each of two operators | 3 | 534,637 | 6 s |

It finds a fork at once with the old fence, with an epoch that ends at the block with the certificate, with a log that starts the next
engine by itself, and with grace for a lost disk. It does not cover liveness, or the log's own task, which the simulator drives.

Our first version made delivering a block a step of its own. Only one of the three searches had ended, at 1.2 million states, when we
stopped it. Delivery only ever adds to what is possible, so each state now has every log that follows from its certificates.
