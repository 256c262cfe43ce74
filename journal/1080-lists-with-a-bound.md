# 1080. Lists with a bound

## The problem
Four of seven small rules that a broker would write were refused: a load with any number of stops, a load for invited carriers, a registry's list, and a scorecard.
Each needs a list where the protocol wants a fixed size: in a parameter, a bid or state.

## Options
| option | why not, or why |
| --- | --- |
| Tell authors to write `[T?; 8]` | It worked already, and `routing_guide`'s test shows the price: `["none", "none", "none", "none"]`. A table would need its insertion written by hand |
| Sizes that vary on the wire, and more than 256 slots | Changes sheets, quotas, the ledger and the shuffle. A secret list would show its length |
| Invitations that the operators enforce | The listing is public and in the log, so this could bar bids, but could not hide a load |
| State that is one list in the core form | It would lift the limit of 1,024 rows. It needs a rule in the labels, selection, the validator, `explain`, the footprint and the carry. Not built |
| **`[T; ..8]`, which lowering pads to `[T?; 8]`** | Built. One new `Shape`, and no new statement. The ledger and the worker are unchanged |

## Decisions
- **A full table takes no newcomer.** Keeping its first rows would have let a carrier with a low number push a bad record out. Keeping rows in the order of their arrival was
  cheaper, but a release of the table would then show that order. So the parties are joined with those that were recalled, and sorted again.
- **A party in a posted list is data.** It is not among the schema's `party_words`, no input can come from it, and it has the poster's trust. A word that is no party becomes the zero party, as in a bid.
- **A private load needs nothing else.** Its details are the shipper's secret input, and every carrier that asks gets an optional of the same length.
- **A registry's 5,000 carriers** are 157 slots of 32. They must be sent in each round, since state has room for 1,024.
- **Library names.** Eleven functions had been added since the last release, and each refused an older rule with a function of that name. They and the three new ones now give way to the author's,
  as `claimed` does. The price is that a reviewer cannot take those names for the library's. What `explain` says of secrets and sizes does not go by names.
- **First come, first served** is refused where the author asks a bid for a field such as `time`. The operators agree on a set, and on no order.

## What went wrong
A test expected a sender to read its own list after `by_sender`. Moving rows that hold lists counts as mixing them, so that takes a `declassify`. Summing the list first does not.

The first scorecard was far too dear. These are `explain`'s estimates for 2,000 auctions of 200 bids. No round was timed.

| form | AND gates | exchanges |
| --- | --- | --- |
| Secret parties, and `value_of` for each offer | 14.5 billion | 11,328 |
| One join for the group, and released parties, but `{read: shipper}` on the table made them secret again | 6.7 billion | 9,353 |
| The same, with the table's label inferred | 27 million | 103 |
