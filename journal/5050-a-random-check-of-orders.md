# A random check of a party's orders

**The problem.** Three rounds of single mends had not ended the bugs between two orders for one load. The storms missed them: a party made one request at a time, and never amended,
cancelled and resent one reference. The lab's seeds skip the agent, and take the signed sheets for the truth. So nothing compared what a user had asked with what then ran.

**What there is.** `crates/agent/src/tests/random_orders` runs seven operators and four agents in the simulator. A seeded driver sends about 45 orders to the real routes in seven rounds, among cuts, restarts and closes.
The rule tells the shipper both of its inputs and the offer of every run, and no value is drawn twice. A client that signs nothing reads the ledger and the results.
The model judges that history afterwards. It was written from the manual and the design, without sight of the mends, and uses none of the agent's code.

| option | against |
| --- | --- |
| Expect one state after each answer | A 202, a 412 or a lost answer leaves several, and overlapping requests have no one order |
| Keep a set of states while the driver runs | A request's place is known only once it is answered, perhaps rounds later |
| One search over all subjects | Its states multiply, and a failure's trace has every request |
| **Record, and then search each load and slot for an order that keeps to real time** | A file that is half applied is noticed only if it was answered 200 |

A seed takes 1 to 4 s of processor time on a crowded machine, of which the search takes under 10 ms. The fixed seeds take 59 s in all.

## What it finds on f4d25702

Each row is a test, with the seed that it has. To see one, check out ccc7af09, which has the check and no mend, and set `BULKHEAD_ORDER_SEEDS`. Each trace was read.

| find | orders | troubles | seed | first breach |
| --- | --- | --- | --- | --- |
| clients 1, its cause | `Cancel`, `EarlyAgain`, `Bid` | none | 1 | the advised `again` undoes a cancellation of a load that has not ended |
| clients 2 | `Put`, `Terms` | two devices, cuts | 2 | the other device's network is undone, so a private load is open to all |
| clients 5 | `Put`, `Terms` | overlap | 1 | terms bring the old miles back |
| clients 6, outside 6 | `File`, `FileAgain` | no spans | 1 | a resent file cuts six runs down to one |
| a change forgets its span | `Put` | no spans | 1 | the same, by `PUT` |
| clients 7, core 2 | `Put`, `Terms` | small quota | 3 | terms that got 422 count |
| clients 7, second half | `Put`, `Terms` | no wait | 2 | terms that got 202 are gone in the next run |
| clients 8, reversed | `Bid`, `FileOfBids`, `CarrierWithdrawsAll` | overlap, slow bodies | 9 | a slow `withdraw-all` withdraws a later bid |
| clients 9, on one device | those and `FileOfBidsAgain` | two devices, cuts | 12 | a file that has waited revives a withdrawn bid |
| clients 12 | `Put`, `OldName` | none | 1 | a change is called a repeat |
| clients 13, core 3, outside 8 | `Terms`, `Repeat` | none | 1 | the repeat is signed anew after the close |
| clients 18 | `Terms`, `ShipperWithdrawsAll` | none | 1 | the load runs without terms |
| core 4 | `Put`, `HalfTerms` | none | 1 | one term drops the other |
| core 7, the interval | `Terms` | intervals | 1 | it runs a round early |
| core 9 | `Put`, `Cancel` | no wait | 1 | a cancellation that is under way gets 503 |
| outside 7 | `Bid`, `CarrierWithdrawsAll`, `Repeat` | none | 1 | the repeat is not known for one |
| outside 7, cancelling | `File`, `Cancel`, `Repeat` | none | 2 | a repeat cancels the load that was tendered since |
| a poster's bid of terms | `Put`, `ReserveAsBid` | none | 1 | it misses the waiting change |
| clients 3 | `Standing`, `Put` | two devices | 1 | a device bids a price that the other has replaced. Still open |
| operator 1 | `Resume`, `Cancel`, `Terms` | two devices | 1 | a draft that one device has cancelled is resumed on the other. Still open |

Most showed on the first seed that was tried. Clients 9 took twelve. Outside 9 did not show in nine.

## What went wrong

- **The first two seeds passed for no good reason.** The files' columns had the wrong names, so every file got 422, and a refusal was always allowed. The driver now insists that its first file is taken, and the model
  wants a ground for refusing a lone request on whole links.
- **Mixes without postings found nothing,** since their three loads were soon awarded. Their bids now lose.
- **An interval of two rounds cannot show core 7.** The only round in which such a load waits is the one before its next run.
- **The model blamed a `withdraw-all` for being refused** when a bid in another slot had overtaken it. That was its one false alarm on the mended code.

## What it leaves out

- Accounts, and so `disown` and the backup of a standing bid's count (clients 4, 10, 11).
- Closes by the clock, and so moved closes (core 1), `expires`, and rules with stages.
- Whether the owner is told of a request that got 202 and came too late (clients 14).
- Two devices that change one subject within 100 ms may each lose their change, untold.
- It reads no sheet. A request that signs something in vain is not noticed, but only one that changes what runs.
- It does not insist that a load ends after its third auction with changed terms, but only that it does not end sooner.
