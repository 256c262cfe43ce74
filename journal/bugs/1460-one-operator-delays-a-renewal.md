# One operator can delay each renewal of seeds (finding 1460)

**How it showed.** A review of the documents and the journal listed it. One cheating operator can delay each renewal of seeds by ten minutes, and hold up the first ceremony until five administrators act.

**Cause.** A renewal waits ten minutes for all seven before it goes on with fewer.

**Mend.** A renewal that administrators ask for waits ten seconds, as one after a change of keys does. A node that follows its peers knows that it is such a one, since its own seeds are not old.

**What stays.** The daily renewal still waits ten minutes, which only makes the day that much longer. A shorter wait would put new seeds on three disks at every reboot that meets it, and finding 1636 shows what that can cost.
The first ceremony still takes five administrators' word to go on without an operator. [Finding 229](529-one-operator-stops-the-first-ceremony.md) shows that any timer there would let five empty disks found a cluster, against P124.

**Test.** `six_operators_renew_the_seeds_within_five_minutes` (control).
`six_operators_renew_old_seeds_within_two_minutes` is expected to fail: two minutes after the seeds became old, seven operators have renewed them, and six have not.
