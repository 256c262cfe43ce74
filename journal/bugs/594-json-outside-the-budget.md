# Finding the parties in a public output took a worker beyond its memory (finding 294)

**How it showed.** An independent tester deployed a rule that publishes its bids with their senders, where a bid is 168 nested records. Within their quotas, 32 carriers took all seven workers to over 600 MiB under a `memory_mib` of 512. Before the mend of [284](584-a-winner-without-a-bid-was-not-told.md) the workers peaked at 78 MiB at most.

**Cause.** To learn whom a result concerns, a worker made JSON of each public output that has a party in it, and no budget counts that. The mend of 284 extended this from rules with state to all rules.

**Mend.** The worker follows the output's shape through its bytes, and keeps only the set of parties that are present. Reading the entries of a result no longer decodes them either, so the search for openings, which made 16 bytes of each of an output's scalars, now makes nothing of them.

**Tests.** `finding_the_parties_takes_less_memory_than_the_result`, in `crates/engine/tests/public_parties.rs`, fails without the mend: 138 MB were allocated for a result of 347 kB. `the_parties_that_are_found_are_those_that_the_json_shows`, in the engine's `parties`, compares the new search with the old one on 5,000 generated shapes, with optionals, tuples, records, arrays, lists and tables nested up to five deep.
In the tester's case the workers now peak at 60 to 71 MiB.

**Cost.** Every reader of a result passes over the bytes of a list once more for each level of its nesting. That was not measured.
