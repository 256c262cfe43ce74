# A retirement drops a saved posting

**Found by** a review of the documented limits.

**How it showed.** A posting that is saved two rounds ahead does not run if the rule is retired meanwhile. The limit said that the poster is told, and it was not.

**Cause.** A retirement makes the open rounds the last, and the second of those takes postings for one more.

**Mend.** [The poster is told](1309-a-retired-posting-stayed-saved.md), and the posting is no longer called saved. It still does not run.

**Other ways.** To run one more round would break the promise that the open rounds are the last. To take no postings for the round after the next would break programs that post there, and all posting between a close and its agreement. Neither was built.

**Test.** `loads::changes::a_poster_is_told_that_a_retirement_has_dropped_its_posting` (cli). `a_posting_that_is_saved_two_rounds_ahead_outlasts_a_retirement` is expected to fail.

**An attempt** (941dfb13) lets a retired rule with postings run one more round. Its test passed, but it breaks P247, by which the open rounds are the last. It is not in the product.

**Ended.** [The ledger now holds each load](../2220-the-ledger-holds-each-load.md). A retired rule with loads runs one more round. The test is `a_load_that_is_saved_two_rounds_ahead_outlasts_a_retirement` (client). Through real agents it is `a_load_that_is_posted_while_its_rule_retires_runs_and_the_rest_are_told_to_have_ended` (cli).
