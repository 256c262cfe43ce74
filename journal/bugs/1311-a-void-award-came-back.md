# A void award was listed as real while the exchange was down

**Found by** an independent test of the agent.

**How it showed.** An agent that had declared an award void was started with no operator in reach, and listed and exported it again.

**Cause.** Voidness was worked out from the operators' welcome at each reading.

**Mend.** The events that declare a window void are on disk already, in old folders too. The list takes their names at its start. They are written before the agent serves under the new cluster. A void award's proof is refused as such. The page also kept showing a void award, since it looked again only after a new one: it now does after each event.

**Test.** `a_void_award_stays_void_without_the_operators_and_a_reader_gets_the_true_result` in `crates/cli/tests/cluster/disaster/telling.rs`.
