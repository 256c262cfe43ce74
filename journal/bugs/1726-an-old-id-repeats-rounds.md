# 1726: An id from 8ac24a05 repeated the rounds since a refounding

**Found by** an independent test of the mends.

**How it showed.** A reader of `/v1/results` resumed with `4-0` after the upgrade, and got rounds 1 to 4 again.

**Cause.** Such an id names no cluster, and was taken for the first one's.

**Mend.** 8ac24a05 gave an id only for results that it had archived. If it has archived that window's true results and no void ones, the id means the true ones. Its files lack the field `lost`, which tells them from today's.

If the folder has both, the id was given twice, and nothing says which the reader saw last. The rounds then come again, as the API says of void rounds. The other reading could skip a true result, as in 1310.

**Test.** `an_id_that_the_last_release_gave_in_a_successor_repeats_no_round` (cli).
