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
