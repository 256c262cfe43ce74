# A winner without a bid was not told, unless the rule had state (finding 284)

**How it showed.** An independent tester deployed a rule in which the shipper's bid names an incumbent, and which aborts naming a silent insurer. Neither of the two was shown the result that named it.

**Cause.** The mend of [174](474-the-winner-was-not-told.md) had workers look for the parties in a public outcome only under a rule with persistent state. But another's bid, a role's constant and the zero of `party` can name one too.

**Mend.** The condition is gone. Only public outputs and aborts are looked at, which any party may fetch with `--all`, so being sent an auction shows nothing new.

**Test.** `a_party_without_a_bid_is_told_where_a_public_outcome_names_it_and_nowhere_else`, in `crates/client/tests/bidder/concerned.rs`, fails without the mend. It also checks that a party is not sent an auction in which only another's private output names it.
In the tester's case both parties are now told.

**Cost.** For every rule with a party in a public output, a worker decodes those outputs once before it serves them. That was not measured.
A worker whose compiler makes another program of the source ([243](543-a-rule-that-the-compiler-has-outgrown.md)) cannot decode them, so it now sends a party every auction under any rule, and not only under one with state.
