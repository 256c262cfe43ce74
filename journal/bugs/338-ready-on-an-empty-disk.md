# A worker on an empty disk said that it was ready

**How it showed.** Seven operators replaced their workers' disks in turn, each once the one before answered `ready`. In two runs, 67 and 38 of 150 records were then gone at all seven,
a winner's result among them, and no worker served the shard again.

**Cause.** `/ready` meant "every shard that I have opened is served". The first reading is taken before any shard is opened, and stands for a second. The same held while a program was compiled,
for 3 s after a worker was displaced, and for good if it refused a program.

**Mend.** The control node assigns or releases every shard of the ledger on each new link. The worker is ready once it has heard of each, and serves all that are assigned.
A worker that is given no shard is ready. [Finding 39](339-records-of-quiet-rounds.md) makes "serves" mean that it has every record.

**Test.** `a_worker_on_an_empty_disk_is_not_ready_until_it_has_every_record_back` in `worker`'s `rounds` looks at every reading of a wiped worker. `a_worker_that_is_given_no_shard_is_ready` is its control.

A worker takes a new reading when it is given a shard and when it begins to serve one, so `/ready` does not lag a second behind `status`.

**Cost.** A worker that is given no shard turns ready only a second after its start. Any worker is unready for a moment when a rule is deployed, or when its link to the control node is made anew.
