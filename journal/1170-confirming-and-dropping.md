# Confirming and dropping

## The problem
Journal 1122 made the answer a second stage of the rule. Two things were open: whether a free drop leaks or moves a price, and how an agent that knows no rule tells an offer from an award.

## Attacks on the rule
`explain` shows three releases: `offered`, `winner`, and the price and transit time to the shipper and the final winner. Each was tried against a party that bids only to drop. The first design failed twice.

| attack | journal 1122's design | as built |
| --- | --- | --- |
| Bid a cent, read the price, drop | **It reads the best rival's price, or the reserve, for nothing.** The load may then run again | No price is told before the win. The carrier knows that it gets its own price or more |
| A shipper's friend bids a cent and drops | **The backup is held to its own price,** so the auction turns first-price | The backup is paid the next price, as if the dropped offer had not been made |
| A carrier's friend bids a cent and drops, to shake off rivals that do not stand by | no gain | no gain. It would work if the second stage ran the auction again among those who stand by, which was the shortest rule to write |
| Stand by everywhere, to win more than the fleet | trucks are counted again | Confirmed loads take their trucks first |

The first, second and fourth are cases in the rule's test file. What is left:

- A carrier can ask "is my price the lowest, and within the reserve?" once for each run of a load, and need not haul. That is one bit, and it is named in `dropped`.
- A shipper's friend can bid as a second reserve without risk, since it drops what it wins.
- Two carriers can keep any load from being awarded. Only a scorecard or a revocation makes them pay.
- Who sends an answer is public, and its value is not. If a dropped load has no winner, those who stood by with a truck learn that they were not second.
- Loads that a carrier drops held its trucks in the first stage, so it is not offered others in their place.

## Which output is final
| option | |
| --- | --- |
| A keyword, `final output` | It changes the interface, which is hashed with the circuits, for something that no node reads |
| A tag in a doc comment | Nothing checks comments, and they promise that they change nothing |
| The last public party of the last stage | `dropped` is one too, so the order of two lines would decide |
| **The names `offered`, `confirm` and `winner`, with their types and the order of their stages** | Most examples already call their winner so. A rule that differs in any of them is treated as before |

One input serves for confirming and for standing by, since both mean "I will haul it".

Reading the old recognition for this showed two wrong awards. An invited carrier that lost under `multi_stop.bh` got `award.made`, since a parameter named it. So did one that was merely shown the load under `private_load.bh`.
A list no longer makes an auction one's own, and no stage before a public `winner` gives an award.

## No new state
A drop is worked out from the two stages' results, and not from the rule's `dropped`, so an abort counts as one too. Events about offers are written before their window is archived, as awards are.

A standing bid keeps no record of what it placed. It could confirm all that is within its limits, but a carrier that bids on fifty loads by hand means to choose among them.
So it answers only where the party's bid equals what it would bid now. After a change of price or a lost folder it stays silent, which costs a load and never binds a truck.
