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
