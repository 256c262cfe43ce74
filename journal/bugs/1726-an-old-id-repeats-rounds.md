# 1726: An id from 8ac24a05 repeated the rounds since a refounding

**Found by** an independent test of the mends.

**How it showed.** A reader of `/v1/results` resumed with `4-0` after the upgrade, and got rounds 1 to 4 again.

**Cause.** Such an id names no cluster, and was taken for the first one's.

**Mend.** 8ac24a05 gave an id only for results that it had archived. If it has archived that window's true results and no void ones, the id means the true ones. Its files lack the field `lost`, which tells them from today's.

If the folder has both, the id was given twice, and nothing says which the reader saw last. The rounds then come again, as the API says of void rounds. The other reading could skip a true result, as in 1310.

**After an acceptance**, an id of the old version led to the new one's first round, past the old one's unread results. The reader now gets those first, in a stream that ends after them, just as if it had been slow.
What the old version publishes once the reader has moved on is at `?deployment=NAME`. To mix it into the new version's stream would make existing readers take it for that version's rounds.
The test is `a_reader_of_results_gets_the_rest_of_the_old_version_before_the_new_one` (cli).

**Test.** `an_id_that_the_last_release_gave_in_a_successor_repeats_no_round` (cli). `an_id_that_the_last_release_gave_twice_repeats_no_round` is expected to fail.

**Mended** by [ids that follow from the record](../2260-one-reader-one-store.md). The tests are now `tests::readers` (agent) and `agent::awards::resuming` (cli).

That left two faults in the ids of results, found by reading. An id of 4760f03e that named its cluster got 422, and a bare id of 8ac24a05 in any market but the first began again at round 0. Both now resume.
`formats::twelve` (cli) sends the id of round 4 in both forms.
