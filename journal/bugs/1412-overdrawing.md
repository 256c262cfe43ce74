# A party that signs over twice its strict quota loses its saved bids

**Found by** a review of the documents, which set the rule against the promise that a saved bid is never lost.

**How it showed.** Only with a bidder that signs sheets outside the client, as the lab's cheaters do. That such a party is named and dropped is itself a promise, since its bids could take a round past its budget.

**Whether our own clients can get there.** No way was found. The agent, `bidder`, the phone and the library all sign in `Submission::sign_and_send`, which lets no sheet go unless its rows were drawn.
That covers given versions, terms, a request that is resumed, and sheets that are later refused. No two draws overlap and none ends beyond two quotas, however many devices and lost disks there are (rules Q4 and Q5).
Only a copy of a running process's memory could sign one draw twice, which is [1409](1409-old-state-that-a-node-cannot-notice.md).

**Mend.** None was needed. The price of that safety is [1471](1471-refused-below-a-strict-quota.md).

**Test.** `however_many_disks_a_party_loses_it_signs_two_quotas_at_most`, `nor_more_than_two_quotas_of_postings` and `nor_while_two_operators_withhold_and_one_is_away` (client).
