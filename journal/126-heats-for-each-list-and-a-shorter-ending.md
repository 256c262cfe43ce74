# Heats for each list, and a shorter ending

## The problem
[Heats](24-heats.md) had one size for all the lists of a batch. In `lane` the longest list has 256 rows and most have a handful, so either the
short lists paid for large heats or the long one took many stages. And after the last tournament came 12 more exchanges, for 2,000 lanes.

## Heats
All lists go through the same stages, and each takes the smallest heats that get it to the top in time. A stage with heats of h costs h/2
meetings an entrant and leaves one in h. The total is least when each stage's heats are half the square of those before, so 256 rows take
heats of 12 and then 22, and 12 rows take 3 and then 4. We considered a table of best sizes for each length, and this closed form made it needless.

The engine prices a few plans on paper (some levels in pairs, then heats of at most 2, 4, 8, 15 or 22), plays the first stage of the cheapest,
and plans again. Rivals are counted in as many columns as the largest heat has, with zeros for those that an entrant lacks. Counting each size
of heat apart would save about a fifth of the products by our arithmetic, and would build some twenty times the gates.

| what the planner knew | stages | exchanges |
| --- | --- | --- |
| prices, with a layer worth at most 24 ANDs a bid | 5 | 26 |
| also that the key's top bit comes two layers late, and at most 48 | 4 | 24 |
| also counting rivals in at most three groups, which the choice takes as its flags | 4 | 22 |

**Wrong guess.** We doubled and tripled the price of a layer, and still had 26 exchanges. The cap on what a layer may cost for each bid was
what held it, not the price.

## The ending
It is now five exchanges: two to compare with the reserve, one to choose, one to open the winner, and one to open the private values.

- **An opening carries the next layer's gates.** It used to be an exchange of its own.
- **Whatever reads a released value runs last** (`plan::openings_last`), so those gates exist by then. Outputs and aborts keep their order.
- **A value is opened together with its flag.** It is zeroed under the shares of the *released* flag, which already has every enclosing
  condition and abort in it. The flag from before the release lacks those, and using it would open a value of an aborted auction.
  `checks/bugs/raw-flag.patch` plants that.

The last two exchanges cannot be one. The winner's pad is not known until the winner is.

## Left undone
The first layer opens 31 million bits, which is 94 ms of the link, and nothing overlaps it. A key is opened once for each meeting. A template
that compares several rows with several would open it once for all of them. That is the next step towards one second.
