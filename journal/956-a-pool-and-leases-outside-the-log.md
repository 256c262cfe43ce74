# A pool, and leases outside the log

## The problem
Default quotas divided the capacity evenly. Admitting 5,000 parties cut a trading carrier from 2,602 sheets to 32 (finding 315). At 500,000 parties on 12 shards it leaves about seven sheets and one slot each.
In the national market a broker sends 200 sheets with 230,000 bids and uses 100 slots of a busy auction, and a shipper has 900 loads. Five times that may come with no warning, and then takes 70% of all sheets' room.
Nobody tells the administrators beforehand who is which.

## Options
Only the last was built. The figures of the others are worked out.

| | |
| --- | --- |
| Classes that the administrators assign | They stay possible, as quotas always were. But they serve nothing by default |
| Leases in the log, asked for by the party | A carrier that wakes up, or outgrows its lease, waits for a block, and its bid in the last second is late. The first round puts 100,000 signatures into every copy of the ledger. Leases that double need twice the room of the burst, which is more than there is |
| One pool for whoever comes first | A few parties could take everybody's room, against P27 |
| **A small quota for each, and a pool that each operator lends by itself** | No message, entry or wait. P27 holds for the quota |

## Why operators need not agree on loans
A sheet enters a book only with an honest operator's sighting. So it is enough to bound what each one sights, and an agreed set has at most five operators' loans. The prices of sheets and bids already allowed for six quotas.
Auctions allowed for two and an auction's slots for one, so an operator lends a third and a sixth of those. All else, such as validity, following books, recovery and overdrawing, goes by a fixed ceiling and never by the pool.
So no saved sheet can be lost to it.

Our first draft also checked peers' books against seven pools, in any order of their sheets. That needed sums of excesses for each allowance, and bounded nothing that the sightings do not.
It missed that a borrower's own postings are no longer bounded by rule Q2, so they count three times too.

## Fairness
Loans are never paid back within a window. A dynamic threshold, as in a switch's shared buffer, would then let each flooder in turn take a fraction, and a few hundred leave nothing. Fixed tiers do better: of 400,000 sheets,
498 flooders leave another party 256, and 6,000 leave it 8. But 13 can take the half from which large loans come. So a loan is leased to the same party two rounds later, in the worker's memory. A flooder can hold a lease too, but only of what nobody had before.
A lease that goes unused wastes its room for one round. To scale leases down when the pool is full would have let flooders halve a trader's each time.

## What it costs
Between 1,025 and some 100,000 members, a newcomer's promised quota is lower than the even share was, though it can send far more. A restart forgets the leases. Rules with groups, or with posted keys of state, keep even shares.

## Shown by
`half_a_million_parties_fit_the_defaults_and_borrow_all_that_five_national_rounds_at_once_need` admits with every default, and passes 250,000 auctions' sheets through the lender, with 60,000 bidders in one auction and a party with 1.5 million bids.
It runs no nodes. The client's `borrowing`, intake's `loans` and the simulator's seeds from 46,000,000 do.

## Admitting 500,000
The first run of `benchmarks/admissions.py` gave up after the command's 120 s. In a profile, a control node spent 14 s in 45, mostly judging the same pending motion again for each approval that it heard. Workers spent 26 s on output keys.
A motion is now judged once at each height, and is not sent again for 2 s. The patience counts from the last motion. Output keys are no longer derived for idle parties. These were not timed apart.

One run after that, with 21 nodes on a machine with a load of 80: the file took 135 s and 447 CPU-seconds, and eight more at once 18 s. A control node had 629 MiB and a worker 340.
A bid was saved 6.6 s after all workers were killed, and 19 s after all nodes were. The run reaches no checkpoint, so a snapshot of that size has been handed to workers, but not stored or fetched.

## What this does not mend
- **304.** Quotas have no rate. A rate would only rename the refusal, and P22 is about any timely sheet. To serve quotas before loans would save a broker's sheets at the cost of the truckers', against P100. It now has a test that is expected to fail.
- **171 and 265.** The pool is cut to what the line carries, and for a forecast that is 40% low. Even shares are not, since Tidewater's burst would then rest on a pool that a few parties can empty. The ledger still has no account of time, so two changes side by side can overrun.
- **161, 164 and 172** are about whose room a capacity stands for, and about open rounds. How it is divided does not bear on them.
