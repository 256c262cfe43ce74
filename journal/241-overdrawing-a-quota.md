# Overdrawing a quota

## The problem

A rule with groups clears its whole round in one batch, and its budget paid for one quota of each party. But each operator takes a quota, and the agreed set is the union of five books
([233](233-an-attack-on-postings-and-the-shuffle.md)). In a new test, six of eight parties send each operator other sheets, and no operator cheats. The workers cleared 775 bids in 79 auctions,
where the quotas allowed about 260 bids and the capacity 23 auctions. The memory check looks no further than the budget, so a round of real size would have exhausted every worker at once.
We showed the overrun, and did not run a worker out of memory.

## Options

Only the last was built.

| mend | against it |
| --- | --- |
| Cut each party to its quota | A saved sheet may be in one sealed book only, so nobody can tell which to keep |
| Ack no book beyond a quota, and pay for five | An honest book is longer after a recovery, and would never be sealed ([114](114-no-quota-loses-a-saved-sheet.md)) |
| Pay for 17 quotas | A seventeenth of the capacity. Nor is it a bound, since each restart can multiply it |
| Pay for every slot of every party in every auction | Parties times auctions is far more than any round has, and postings have no slots |
| Number a party's rows, so that a later one displaces an earlier | Exact, but a new field in every row, and callers that choose versions would have to choose these too |
| **More than two quotas is proof of cheating, as equivocation is. Pay for two** | Half the capacity, and the client must know its quota |

Journal 114 refused to drop such a party's bids, because five receipts must be proof against the operators. They still are: the sheets stay in the agreed set, and there the party's own
signatures show why its bids do not stand. The rule is for programs with groups alone, where the alternative is a halt for everybody.

## What it takes

- **The client stops at its quota.** Before, it signed anything and let operators refuse it. A cheating operator could have kept those sheets, and convicted an honest party with them.
  The quota now comes with the round's epoch, from three operators, and a client first takes back what it signed before a lost disk.
- **The second quota is slack.** Cheaters can hide unsaved sheets from a client that has lost its disk. One loss hides one quota at most. No factor covers every number of losses.
- **An overdrawn party gets no zeros** for a group's input, as an equivocator does. They could be as many as its rows, and it has no other bid left that a limit could hold back.
- **The dry run** that forecasts triples leaves the same parties out. It sees up to seven quotas, and would have run out of memory before the close.

## What it costs

With the default budget, `fleet` has room for 723,545 bids where it had 1,447,091, and `freight` for 628,654. Tidewater's 400,000 still fit, but a carrier's default quota under `fleet`
falls from about 11,300 to 5,652. So its administrators must state quotas, or a larger budget.

## The simulator

From seed 8,400,000 on it draws five rules with groups, with quotas so small that honest bidders meet them, and bidders that overdraw. In odd rounds those send just two quotas, all of which must count.
It states the rule again, and fails if an honest party has overdrawn.
All of the first 300 seeds passed. In 96 a party overdrew its bids, in 58 its postings, and in 80 an honest bidder met its quota. So did the next 200.

Our first test of a lost disk proved nothing, since its clients shared one disk. A planted bug survived it, and showed that.
