# One account of room

## The problem

"A withdrawal is never refused for want of quota" was still false after [series](2300-a-sheet-can-replace-a-series.md), and the bids then won.
Whether a sheet fitted was decided in three methods of `intake`, and the client guessed at their counts. Reading for the cause of finding 2400 gave seven ways to lose a withdrawal.
Each has a test in `client/tests/bidder/withdrawals.rs`. Those for the first six were seen to fail before the mend. That for the last failed in its setup then.

| requests | cause |
| --- | --- |
| withdrawals of many empty slots | Rows were counted for the whole window, against the quota, although thousands of spare sheets were free |
| empty slots beside a true withdrawal | They took the rows of last resort, which were also counted for the whole window |
| 40 repeats of one request | The rows ran out after two. Each further repeat took a sheet of last resort, and the 24th waited 32 s by the doubling pauses, as had been suspected |
| repeats of `withdraw-all` | A floor never waited, so 32 of them left nothing |
| a withdrawal beside a bid that is over the quota | They shared a sheet, which was refused as a whole |
| eight devices at once | Each spent the same rows. A merged sheet that was refused was never tried again |
| a withdrawal under an old range | Its row was left out for another device's higher bid, and the request was called saved. It is now contested |

## What cannot be had

[Parting sheets](3120-withdrawals-at-the-close.md) have since ended both corners that this leaves.

A book only grows, and is finite. A withdrawal of an empty slot is not idle, since a cheater may hide a bid there that was signed on another device. So each distinct one is a fact that a book must keep, and a party can name millions.
Some limit is therefore certain. The design only chooses that it falls on rows that withdraw nothing that five operators show.

| option | against it |
| --- | --- |
| Fall back on a floor, and name the sheets that stay | Another device's sheet can be saved between the reading and the floor. Its check of the grants is answered before its receipts, so it would be called saved, and be replaced |
| The same in two steps: operators first refuse all below the floor, and then the client reads | It is exact. But each change of device needs two more sheets, so it meets the same limit, and it refuses timely bids of other devices |
| A bitmap of slots | It is 1.6 MB for 50,000 auctions of 256 slots. Workers, auditors and checkers would all replace rows where they now replace sheets |
| Call a withdrawal saved when no operator shows a bid | It is false if a phone then delivers a bid that it had signed before |
| Count the rows of last resort for the whole window, with a multiple for devices | No multiple covers copies of a folder, and the client must guess the count |
| **Judge each sheet of last resort by itself** | A key can make a worker hold 32 times its rows, and 32 MiB at most. The capacity does not pay for that |

With that rule nothing that a party has sent can keep a later true withdrawal out, but for the number of sheets. Three more rules guard that number:

- A request that changes nothing takes no sheet. It follows the saved sheet that has done the same.
- One that may withdraw nothing gets only a few sheets, and 64 rows in each.
- The pace keeps 16 sheets for the last 4 s. All eight devices of an account may overshoot the 16 before those, and each still has one.

We kept the old bound of one sheet of last resort for each row of a small party at first. But two devices that withdraw the same bid at once spend two. Every key now has 32.

Where administrators close by hand, no pace can be right, since nobody knows how much time is left. After 16 merged sheets a withdrawal may then wait past the close.
That takes a flood, or some thousand withdrawals of the party's own in that window.

## One function

`protocol::room::Room::fits` has all of these rules, and no I/O. A worker calls it for a receipt, and with a wider `Room` for a peer's book. A client calls it before it sends.

Finding 2128: a bid over its quota waited 20 s, and was then `pending` with no reason. An operator's refusal cannot be final before the close, since three sightings let a sheet count.
So the client refuses what cannot fit the party's ceiling beside its key's other sheets. On real processes that took 3 to 6 ms. What it cannot foresee, such as an empty pool, is answered as soon as three operators object.

Loans and leases stay beside that function, since they are each operator's own and depend on other parties. So do draws, which bound what is signed, and not what is taken.
Dropping leases would take a promise from users (P153), and we did not measure them.

`run --real-quotas` admits a workload's parties as `admin admit` does. At full speed and posted, the defaults took all 413,386 bids of Tidewater, and all 330,608 of a third of Region, whose parties borrow.

## A bid from before a disowning

Finding 2404: such a bid was held to the quota that a thief had used up.

| option | against it |
| --- | --- |
| Sign it again, with the flag | Under the same versions it equivocates if the first counts after all. Under new ones it needs all that merging does, and its ciphertext cut by rows |
| **An operator that has taken a disowning remembers it** | The bid can count through a cheater's book although the disowning does not. Its rows were drawn beside the first key's, so nobody overdraws |

The model `disowning` has the new rule, and shows that it is needed. Each later sheet still has the flag, for operators that have missed the disowning.

## Loads and the capacity

Holding 16 loads for each posting had raised an auction's price in memory from 9 KB to 18 KB with one shard, and to 42 KB with twelve. Tidewater's shippers got 171 postings where they need 278, and a national round found the pool empty.
A party now holds 4 for each posting that the capacity counts for it, which is 12 for one that borrows. Loads may take half of the margin in an auction's price, of which seven eighths was margin.

## What is left

- **[1471](bugs/1471-refused-below-a-strict-quota.md).** Besides the two steps above, we weighed asking all seven what they have sighted, and drawing the rest anew. A worker that has restarted has forgotten sightings that a cheater may hold.
  Another process could also still sign rows that it drew earlier. Cutting an overdrawn party's oldest rows, in place of all, would trade a refusal for the loss of a saved bid. None was built.
- **[1633](bugs/1633-a-quota-for-all-shards.md).** Draws need no new format: a ceiling of one quota beyond what is known to be spent keeps each shard within two. But with groups a bid's shard follows from the listing, which neither `Summary` nor a client's register has.
- **[1452](bugs/1452-more-than-six-quotas.md).** Its test forges an honest operator's sightings, so its 14 quotas need a third cheater. With two, each restart of an honest worker can still add one quota.
- **The price of the last resort.** At six books and two rounds, a key's 32 sheets would take 138 KB of memory, or 5.8 GB for a shard of Nation. The capacity pays for neither those nor a second quota.
