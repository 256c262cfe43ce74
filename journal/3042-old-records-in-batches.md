# 3042. Old records in batches

## The problem

A worker on an empty disk says that it serves only once it has every old record and voucher. It fetched them one at a time, each with a probe of all peers, a request and a dozen flushes.
That took 150 ms for an empty round at 60 ms, so 2.2 hours for a year.

## Options

| option | |
| --- | --- |
| Serve first, and fetch the past later | It takes bids meanwhile already. To *say* that it serves lets its peers replace their disks next, and disks replaced in turn would lose the past |
| Run many of today's fetches at once | Each probes all six peers, whose allowances then bound it at about 500 a second. Vouchers have one place for each peer, and long records would crowd each other out |
| Pack quiet rounds into one journal | The fewest flushes, but a second layout for every reader, the cold store and the migration |
| **Ask each peer for a batch** | Chosen |

A peer is asked for 128 windows, and gives the records of one piece with their vouchers. The windows go round in a ring, so a dead or lying peer holds none back, and is asked no more.
The old fetch runs beside it from the other end, so nothing depends on a batch. Stores had one lock for all windows, and now have one each, so their flushes are shared.

Long records gain nothing. They take the time of their bytes, and a market that has a year of them needs a [cold store](../docs/runbook.md#old-records), from which an empty worker fetches nothing.

## Figures

In the simulator, at 60 ms and with one operator down, 200 rounds took 26.6 s, and now take 0.9 s. Half of that is the worker's start.

On real processes, with four operators on loopback and one busy machine, an empty worker served 1,087 rounds after 3.8, 4.1, 4.2 and 15.9 s. That is about 270 a second, for 5 ms of processor time each.
**So a year would take over three minutes, and the target of 60 s is missed.** No year has been run. The profile is flat, and each window still makes three journals and about 18 flushes. The next step is to pack quiet rounds into one.

## Where the time goes

Measured later, at 0d596098, with `benchmarks/age.py`: four operators, the tests' profile, and a machine whose load was 120 to 150 on 32 cores. Each row is one run.

| rounds | the empty worker's folder | until it serves | its processor time |
| --- | --- | --- | --- |
| 300 | in memory | 0.8 s | 1.1 s |
| 3,000 | in memory | 5.0 s | 7.5 s |
| 3,000 | in memory | 3.9 s | 7.3 s |
| 3,000 | on a shared disk | 7.9 s | 15.7 s |
| 3,000 | on a shared disk | 8.5 s | 17.4 s |

So a year of 52,560 rounds would take 60 to 80 s with flushes that cost nothing, and about 140 s on that disk. **The target of 60 s is still missed**, and no year has been run.
A worker that keeps its disk restarted in 0.6 s at either age.

In memory, 61% of the samples are in the kernel, and 39% in switching and waking threads alone. Signatures take under a tenth. Every step of opening, writing and removing
a journal is handed to a disk thread and back. So quicker checks would gain little, and fewer journals would gain most. Packing quiet rounds into one remains the next step, and is not built.
