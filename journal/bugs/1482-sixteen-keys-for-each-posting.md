# Each posting reserves keys that cannot exist (finding 1482)

**How it showed.** A review of the documents and the journal listed it. Under a rule with state, each posting of a quota reserves 16 keys, even if the key is only its poster. `admin limit` and `admin succeed` cannot carry hundreds of thousands of parties.

**Cause.** The reserve does not look at what the key is made of. Those commands name each party in one motion.

**Mend.** A poster reserves no more keys than its words can make: `InputSchema::state_keys_for`. A limit for a role, and a new version of a rule, no longer name each party.

**Test.** `a_poster_reserves_no_more_keys_than_it_can_bring`, in `protocol`.
