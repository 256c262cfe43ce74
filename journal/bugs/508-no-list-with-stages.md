# An agent gave no list of bids in an outage, for a rule with stages (finding 208)

**How it showed.** An independent tester of the clients signed an amendment while three workers were down. The agent's list then gave 503 after 20 s.

**Cause.** Since the mend of 176 a list needs the sheets of every stage, but preparing took back only those of one window.

**Mend.** `take_stock`, which comes before every bid of an agent, takes back those of every stage of the round.

**Test.** `a_bid_that_is_signed_in_an_outage_is_listed_though_the_rule_has_stages` in `agent` fails without the mend.

**Cost.** One more question for each shard and stage, in the rounds that were open when the process started, and once another process has reserved.
