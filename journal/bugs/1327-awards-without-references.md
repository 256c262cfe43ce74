# A shipper that was away got awards without references

**Found by** an independent test of the agent.

**How it showed.** A shipper posted, and came back eight rounds later. Its award had no reference, and never got one.

**Cause.** Only the ledger said which posting became which auction, and it forgets a listing after four rounds.

**Mend.** `Client::postings` rebuilds the listing from the records, which are kept. It takes the party's sheets on which a quorum agree, resolves their postings as the workers did, and pairs them with the certified results: one party's postings are listed next to each other, in order of reference. Awards and events that were stored without a reference are given it, under the same ids and keys.

The records do not say who listed an auction. If administrators have listed one in the party's name with just the same parameters, so that two pairings fit, the answer is "unknown" and the award has no reference. Under a rule with state, such an auction is taken for the posting whose key it took.

**Considered.** To keep listings in the ledger would make it grow with every round. To put references into results would change the protocol, and help no round that is over. To believe t + 1 operators about the sheets is unsafe, since an honest worker that is far behind shows sheets that did not count.

**Cost.** An old listing takes two readings of records at five operators.

**Test.** `an_award_has_its_reference_long_after_the_ledger_has_forgotten_the_listing` in `crates/cli/tests/cluster/agent/awards.rs`, which fails with 8ac24a05, and the tests in `crates/client/src/old_postings.rs`. One of those is expected to fail, and shows the case that is left. The test of format 12 heals an old folder.

**Ended.** [The ledger now holds each load](../2220-the-ledger-holds-each-load.md). Each end has its reference, and the records keep the ends. The test is `a_new_folder_finds_every_end_in_the_records_with_few_questions_whatever_two_operators_say` (client).

A result names its load, so an equal auction of the administrators no longer matters: `an_award_has_its_reference_beside_an_equal_auction_of_the_administrators` (cli).
For a round from before the migration, the agent pairs the party's own sheets with its results. Where an equal auction leaves that open, no record can tell, so it calls each such posting `unknown` and posts it only on its owner's word.
It first paired only by counting equal parameters, which gave up beside any equal auction. It now also uses that one party's postings were listed in a row: `its_neighbours_tell_a_posting_from_an_equal_auction_of_the_administrators`.
Two rows that fit equally well stay open for good, as they did in 4760f03e.

That is a limit of the old data: its records have an auction's parameters, and neither its reference nor who listed it. The answer there is safe.
`an_award_that_fits_two_postings_names_neither_and_keeps_both_from_a_second_award` shows that for each auction that could have been the one awarded.
