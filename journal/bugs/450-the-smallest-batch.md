# A batch of few bids takes 75 MiB, whatever a shard's memory is (finding 150)

**How it showed.** By reading, as one of the exceptions of finding 94. Every shard runs one batch at least, and its gates alone can take 75 MiB. Operators approved any number of shards on a worker, and workers of any size.

**Mend.** A shard's [demand](446-several-deployments.md) is at least four times its largest batch, since batches have a quarter of its memory. That batch counts as 80 MiB or more, and as the whole budget for an auction
once the slots allow one that is larger than a batch.

**Test.** `a_worker_gets_no_more_shards_than_it_has_room_for_their_smallest_batches` in `control`.

**Cost.** A worker needs 320 MiB for each shard. One of 8 GiB has room for 25 small shards, or for eight with batches of the default size.
