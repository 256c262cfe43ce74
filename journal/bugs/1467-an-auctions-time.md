# An auction's budget for time, and a cost that a bidder chooses (finding 1467, open in part)

**How it showed.** The documents admitted both.

**The period.** The budget is still the one that was deployed. But the check of a new period includes the price of the largest auction that the slots allow.
It could be passed [side by side](1464-changes-side-by-side.md), [in the open rounds](1465-open-rounds-on-a-slower-network.md) and [through a registrar](1466-a-registrars-budget-takes-time.md). Those are mended, and have the tests.

**Still open.** A rule whose work follows the value of a plaintext bid lets that bidder choose the cost. One auction stays within its budget, whose price holds for any values. But a round is forecast on made-up bids, so the default quotas can be too high for it.
The price of an auction times their number would be safe, but it can be ten times too high and ignores batches, so it would cut every rule's quotas. The compiler would have to say which rules can be steered. That was not tried.

`no_value_of_a_plaintext_bid_makes_a_round_overrun` (cli) is expected to fail. It goes by forecasts, and times no real round.
