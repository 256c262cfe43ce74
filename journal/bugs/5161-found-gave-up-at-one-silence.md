# `bulkhead found` gave up at one silence

**Who found it.** The test `five_administrators_found_a_cluster_that_two_operators_stay_away_from`, on a crowded machine ([4142](4142-a-bid-straight-after-a-close.md)).

**How it showed.** The command exited with "no operator answers within 2 s", although it is meant to wait ten minutes for the other administrators.

**Cause.** It asks again every 300 ms, and one asking that nobody answered ended it. A node can be silent just because it is founding the cluster on that request.

**Mend.** It says once that nobody has answered, and goes on asking.

**Test.** The scenario `5161-found-outlasts-a-pause.sh`, which fails on f4d25702.
