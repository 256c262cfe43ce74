# One operator can delay each renewal of seeds (finding 1460)

**How it showed.** A review of the documents and the journal listed it. One cheating operator can delay each renewal of seeds by ten minutes, and hold up the first ceremony until five administrators act.

**Cause.** A renewal waits ten minutes for all seven before it goes on with fewer.

**Mend.** A renewal waits two seconds. A short wait used to put new seeds on three disks at every reboot that met it. Now [the ledger keeps the absent operators' seeds](../2321-inbox-keys.md).

**What stays.** The first ceremony still takes five administrators' word to go on without an operator. [Finding 229](529-one-operator-stops-the-first-ceremony.md) shows that any timer there would let five empty disks found a cluster, against P124.

**Test.** `six_operators_renew_old_seeds_within_two_minutes` (control).
