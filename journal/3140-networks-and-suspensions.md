# Networks and suspensions: one filter of the agreed rows

## The problem
A shipper could keep strangers off a load only with a secret list in its rule, and one of 1,024 carriers was forecast at 98 s a round. Stopping a fraud took five administrators, and reached no open round.
One carrier number could open any number of accounts (2144).

## The design
An input says `barred by shipper | registrar`. Its lines are dropped after a window is agreed and before the circuit sees them, by one function that workers and auditors share.
A bar is no reason to refuse a sheet. Operators at different points of the log would judge it differently, and a verdict must never change.

- A round takes a network as it stood at the round's listing, since parties have been shown that.
- A suspension reaches every window that is not agreed. Its lift spares every round that has auctions, since the carrier has been told that those bids are void.
- So the ledger must remember older values of both. One undo log does that, and keeps an unchanged value once.

The model in `verify/models/tests/bars.rs` finds a violation without any one of these three, or without serials.

## Options
Only the chosen ones were built, but for the encoding.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How a network reaches the ledger | A signed entry with a serial and only the changes, under a token bucket | In sheets, as loads do. A change would wait for a close, use a posting, and need pages for 4,096 parties |
| Public outputs of a private load | The checker refuses `to all` in a rule with networks | Judging each auction's audience in the records. That is a second filter, at each request for a result |
| Listings | Shared pages have only open loads. Invitations come with the auctions that name the party, from an index by network | A page for each party, which would end the cache that all askers share |
| A filter on parameters | Never applied to a private load at a gateway | Hiding the load afterwards. Its number in the answer would confirm a guess |
| A network that is gone | Has nobody | Opening its loads to all |
| A row that does not mention a network | Keeps its reference's | Open by default, so that one forgotten column would show private freight to all |

## What went wrong
- **A limit on trucks is sent to the round's first auction**, which may be private. A rival that could not address it would have had no limit, and could have won every open load.
  That auction is now listed as a stand-in without parameters, and a group's inputs cannot be barred by a poster. Sending one buys no result.
- **An optional network cost each open load a byte**, which failed the test of the log's bytes for 50,000 loads. The row's existing tag now says whether there is one.
- **A party whose every bid was barred stayed among the participants** with an empty list. The audit of a simulated run caught it.
- **A filter's asker was charged for the private loads that matched it**, so it could have counted them by how soon it was slowed. A review found that by reading. The index now keeps them apart, also for the choice of the word to search by.
- The audit left the bidders of void runs out of the participants, where workers count them. That was found by reading, and has no test.
- **On a phone, the tabs moved by 25 and then 18 pixels** within half a second of appearing, as the header got its clock and the company's name. One of six parallel runs of the phone's test missed its tap.
  The clock now comes before the tabs. The smaller move remains.
- One simulated run may bar no uninvited bid, since networks are drawn by lot. The staged tests play seeds until each kind of bar has been met.

## Figures
`explain` prints the same for `freight` with and without `barred by`, but for the hash and the paragraph about bars: 131,752,289 AND gates in 302 exchanges.

Seven operators ran on six cores of a busy machine, in the tests' build, with `lane` made private. In "half", every second load went to a network of two. Figures are CPU-seconds, and those of workers are for all seven.

| | 50, open | 50, half | 50,000, open | 50,000, half |
| --- | --- | --- | --- | --- |
| Posting, at the shipper, in a new folder | 0.09 | | 1.66 | 1.38 |
| The same after an earlier round | 0.14 | 0.12 | 3.80 | 3.87 to 4.63 |
| An invited carrier lists them | 0.09 to 0.12 | 0.08 to 0.12 | 0.52 to 0.67 | 0.48 to 0.65 |
| A rival lists them | 0.09 | 0.09 to 0.10 | 0.53 to 0.62 | 0.28 to 0.36 |
| Workers, for an invited carrier's listing | 0.02 to 0.22 | 0.04 to 0.11 | 0.07 to 0.12 | 0.14 to 0.24 |
| Workers, from the close to the results, with two bids | 0.24 to 0.26 | 0.21 to 0.30 | 2.8 to 3.4 | 2.75 to 2.92 |

Changing a network took 0.2 to 0.3 s. The one cost that shows is at the gateways: 25,000 invitations double a listing's work, since their pages are the asker's own.
Not timed: a network of 4,096, and many carriers that are each invited to thousands of loads.
