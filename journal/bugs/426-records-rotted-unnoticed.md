# Records could rot unnoticed (finding 126)

**How it showed.** In the simulator, a bit was flipped in a worker's stored record. The worker restarted, said that it was ready, and never noticed. Old records are seldom asked for, so
all seven copies could go one by one, or the last good one with a disk that is replaced.

**Cause.** A record was checked only when it was read to answer a question.

**Mend.** The task that reads a shard's records also checks one every 20 s, in turn, from a random start. A damaged one is fetched again, and the worker is not ready until then.
To check all of them at each start would make a restart take hours after some years, and would not help a worker that runs on.
The tasks that open one record now take turns. That also mends [finding 158](458-one-record-was-opened-twice.md).

**Test.** `a_record_whose_copies_rot_in_turn_is_not_lost` in `worker`.

**Cost.** One record of each shard is read every 20 s, also in an idle cluster, and questions about old windows wait meanwhile. That was not measured. A round of checks takes 12 days for 50,000 records,
so damage can still lie unnoticed for that long. A record that the kernel has in its cache is checked there, and not on the disk.
