# The ledger holds each load

## The problem
The operators knew a posting for one round. A load that ran again was the work of the shipper's agent, which read each listing and result and posted it anew. So every folder of a shipper worked out
the load's life for itself, and they disagreed. Over a dozen open bugs had that cause, and two of them gave one shipment to two carriers (2104, 2105). Each mend had added a mark, a state or a transfer that meant nothing
to the operators. Loads were also poor to use: they needed a running agent, ran in every second round, and could not be changed.

## The design
One row carries a load's reference, parameters, span and sealed terms. After each round the workers report the rows and the awards in one vote for each shard, and the ledger takes one step: awards, rows, expiries, runs.
[The protocol](../docs/protocol/inputs.md#loads) has the rules, and [entry 2240](2240-terms-rest-in-the-clearing-shard.md) says how the terms rest. The old design is at 4760f03e.

### Awarded once, without keeping every reference
| option | why not, or why |
| --- | --- |
| The ledger keeps every reference that has ended | It grows by 50,000 a round for ever, and a load could never be tendered again |
| A row names the id that it replaces | A device that has never heard of the load names none, and that is the dangerous case |
| A row states the last round whose ends its poster has read | Chosen. The ledger keeps four rounds of ends, and for each party the round of its last. An older end of any reference makes the row stale |

If every end made a row stale, a shipper that changed a load in two rounds running would have its second change refused, since it has not yet read that the first had replaced the load. Being replaced or refused frees no freight, so those two do not count.

Copies of the ledger forget rounds at different times. To judge by whatever a copy still has would fork them. So each keeps the last four listings, and looks at no others.

The model (`verify/models/tests/loads.rs`) has two devices, restores, lost rounds and new versions. It finds a second award or a false end without any one of seven safeguards.

### One report, and when it waits
Rows could be reported at the close and awards after the results, in two votes. The workers already held their vote until the results were delivered, so one vote costs no time, and the log has as many votes as before.
A round without runs does not wait for its results. So a market that the administrators list keeps its backlog of three rounds, and their auctions are in nobody's news. A market of loads has no backlog: slow clearing delays the next listing.
Under a rule with a confirming stage, the next round is listed only after that stage, so carriers have one period to bid in where they had two.

Rows are taken in every stage. To take them in the first alone was simpler, but a load that was dropped at its confirmation could not then have been cancelled before it ran again.

### Holding and running are bounded apart
To price every live load as if it ran in each round would have given a default shipper two loads, where the agent held 100,000. So a party holds 16 for each posting of its quota, and a round runs only what its capacity had kept for postings.
A load with one run in the next round needs no room to be held, so a saved posting still always runs. To replace such a load with a lasting one takes room, or a party could grow without bound that way.

A run's winner is whatever word the rule computes. The ledger first kept a chain for each, so a poster could have grown it with made-up winners. Only admitted parties get one.

### Finding a year of ends
With one link from each end to the one before, a shipper that trades in every round needs 52,560 round trips for a year, or 53 minutes at 60 ms. The n-th news now links back 1, 2, 4 and so on, up to the lowest set bit of n.
That is two links on average, and at most 16 numbers for each party in the ledger. All 52,560 are reached in 16 steps, and a question names up to 256 rounds. In the simulator, 40 rounds take at most 6 questions.
The time for a real year has not been measured, and it will go by how fast the workers read old records.

### A retirement
A load may be saved for the round after the two open ones, and the ledger learns of it only later. So a rule with loads runs one more round after it is retired (1411). The listing after its last round only ends loads.

## What it costs
One round of 50,000 loads, from 12,000 shippers with weights of rank^-0.7, one sheet each, and seven in eight of the round before awarded. The terms are `lane`'s 5 bytes.
The test is `fifty_thousand_loads_come_back_whole_and_cost_no_more_than_postings_did`.

| bytes in one round | postings | loads |
| --- | --- | --- |
| the log, without terms | 968,341 | 506,651 |
| each operator's sheets, without terms | 2,089,766 | 2,545,168 |
| the log, with terms | 968,341 | 894,773 |
| each operator's sheets, with terms | 5,880,452 | 2,845,338 |

The log now has the awards, the spans and the terms too. Without terms it is half as large all the same, but a row in a sheet has grown by 9 bytes, so the sum is as it was.
With terms, as real loads have them, the log is 8% smaller and the sum is 45% less: each shipper signs one sheet where it signed two. Sightings and receipts, which go by the sheet, are not counted.

| the pages' encoding, with terms | bytes |
| --- | --- |
| Rows in batches under their sheet's 32-byte hash, with references front-coded. Ten loads in each sheet | 982,475, against 979,998 for postings |
| The pad named by the 96 bits that select it, and a span stated only where it changes. The uneven shippers above | 1,104,332, against 968,341 |
| An award states its distance from the last. Before, only a market with one shard got the short form | 1,123,075 |
| An award that skips no auction says nothing of that: one byte less for each of 37,500 | 1,085,575, by that count |
| A reference that ends in a number states how far that is from the last one's | 894,773 |

The first figure flattered it, since most shippers have far fewer than ten loads. For a while we took 16% more as the price of terms, and loosened the test. But postings had numbers as references,
and the pages spelt those out digit by digit. Order numbers such as `PO-4711` gain as much. References that end in no number still cost about four bytes more each, and then the log is larger than it was.
A general compressor was not tried: all operators must make the same bytes, in every release.

## What went
Terms no longer go ahead of their posting, so the second sheet, its journal record and its resumption are gone. So is the watching of a shard that the next round adds (J6), which existed only for those terms, and with it the open part of 1863.
The client no longer rebuilds old listings from records (1327). Format 12's rows stay in the header's type, since their sheets must keep their digests.

## Left open
- A posting that is listed in a round whose first window was agreed at the migration becomes no load, since its results may be signed already. The agent finds its reference [in the party's sheets](bugs/1327-awards-without-references.md).
- A party that has overdrawn is not told. An honest client never overdraws.
- A worker reads a whole piece of a record, up to 1 MiB, for each round of a party's news, and a party may cost it 32 MiB a second. In a market whose records fill a piece, a year with news in every round
  therefore takes about half an hour, by that arithmetic. An index by party would mend it.
