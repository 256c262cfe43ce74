# One operator can stop the first ceremony (finding 229, open)

**How it shows.** It was listed among the limits, and a developer turned it into a test. Six operators start, and the seventh keeps silent. The six wait for ever, and `status` names the seventh. A cheater can also send two holders of a seed
different contributions, and is then not surely named. No bid, seed or result exists by then, so nothing is lost. The others can found a cluster with another operator in its place.

**Cause.** The genesis has the first seeds, and takes seven signatures. There is no log yet that could choose between two outcomes.

**What was considered.** Nothing was built. A renewal falls back on every set of five, and the log takes the first outcome. Without a log, several sets finish, and each node may lock on only one. A cheater that shows
different outcomes to different nodes then keeps every one short of five locks for good. To let a lock move is to write a second consensus protocol, and a mistake in that would found two clusters, which is worse than this bug.

**What is left to try.** Found the log on the keys alone, and make the first seeds by a renewal, which five can finish. The genesis must still be new, since its hash keeps an earlier cluster's signatures from counting, and a node
knows by its own nonce in it that it has never voted. Administrators could agree on such a nonce beforehand.

**Test.** `six_operators_found_the_cluster_if_the_seventh_keeps_silent` in `control` is expected to fail.
