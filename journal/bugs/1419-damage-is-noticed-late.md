# A damaged record that nobody asks for is noticed late (finding 1419, open)

**How it showed.** A review of the documents and the journal listed it. A damaged record that nobody asks for can go unnoticed for up to 12 days, with 50,000 records in a shard.

**Cause.** A shard checks one record in 20 s, however many it has.

**Mend.** None has been tried yet.

**Test.** `damage_to_one_of_a_hundred_records_is_noticed_within_five_minutes`, in `client`, is expected to fail.
With 100 records it took 650 s. The five minutes are the test's own choice.
