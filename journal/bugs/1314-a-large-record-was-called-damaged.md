# 1314: A large round's record was called damaged

**Found by** an independent test of the core.

**How it showed.** A round of 18,001 auctions with a wide parameter was published, and three rounds later no operator could read it.

**Cause.** A record may come from a cheater, so it is decoded within a budget of memory. That was four times its bytes and 128 MiB, written out in three places. But a small word of parameters grows eightfold, a short private output about as much, and an empty result with its carry fourteenfold.

**Mend.** One function, `record::list_bytes_max`, allows sixteen times. Assertions at compile time compare each item's size with its shortest encoding. The bytes on disk are as they were, so records that were called damaged open again.

**Cost.** A cheater's false copy can take sixteen times the certified size of the results while it is checked, where it could take four.

**The other readers,** by reading the code:

| what | its budget | the most that a writer makes |
| --- | --- | --- |
| A page of results, and a proof's | four times its `size_bytes` | that size counts ten bytes for each number |
| A page of a listing | 128 MiB | 1 MiB, at ten bytes a word |
| An excerpt | 128 MiB | 3 MiB, counted likewise |
| A page of a carry | 16 MiB | 8 MiB, if all its entries are empty |
| A sheet in a frame | 16 MiB | its weight of 1 MiB |
| A snapshot, an extract | none | |

**Test.** `results_that_take_many_times_their_bytes_in_memory_are_read` (worker) has wide parameters, two million narrow results, and many short private outputs. It failed before the mend. The original case on real processes now reads its result.
