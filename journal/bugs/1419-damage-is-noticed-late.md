# A damaged record that nobody asked for was noticed late (finding 1419)

**How it showed.** A review of the documents and the journal listed it. With 50,000 records in a shard, it could take 12 days.

**Cause.** A shard checked one record in 20 s, however many it had.

**Mend.** It checks all in four minutes, as far as five records and 8 MiB a second allow. By those bounds, 50,000 small records take under three hours, and each 100 GiB of large ones three and a half.

**Cost.** An old shard reads up to that much all the time. We did not measure what that takes from a round.

**Test.** `damage_to_one_of_a_hundred_records_is_noticed_within_five_minutes`, in `client`. Before the mend it took 650 s.
