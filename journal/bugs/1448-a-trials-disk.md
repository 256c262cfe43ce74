# A trial cluster can fill its disk (finding 1448, open)

**How it showed.** A developer left it open with [finding 161](461-a-disk-smaller-than-stated.md), which has the cause.

**What was tried.** A trial could state each worker's true part of the disk. With some 45 GB free for seven workers, that is 6 GiB. On a cluster that stated so much, `lane` gave a carrier one sheet a round, and a shipper one sheet and one posting.
No trial is of use with those quotas. The price of disk, which starts at 5 GiB for each shard, has to fall first.

**Test.** `verify/scenarios/161-a-trial-on-a-smaller-disk.sh` is expected to fail.
