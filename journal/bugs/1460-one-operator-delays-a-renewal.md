# One operator can delay each renewal of seeds (finding 1460, open)

**How it showed.** A review of the documents and the journal listed it. One cheating operator can delay each renewal of seeds by ten minutes, and hold up the first ceremony until five administrators act.

**Cause.** A renewal waits ten minutes for all seven before it goes on with fewer.

**Mend.** None has been tried yet.

**Test.** `six_operators_renew_the_seeds_within_five_minutes`, in `control`, is expected to fail.
The five minutes are the test's own choice. The first ceremony has no such test.
