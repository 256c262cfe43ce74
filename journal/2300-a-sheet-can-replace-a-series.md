# A sheet can replace a series

## The problem

Only a row replaced a row. To undo anything, a party had to see it, name it and pay for it. Six open bugs came of that:

| bug | what could not be undone |
| --- | --- |
| [1323](bugs/1323-a-standing-bid-won-twice-its-cap.md) | another folder's hidden standing bids, so two folders passed a cap |
| [1472](bugs/1472-withdrawals-and-the-quota.md), [2002](bugs/2001-gaps-in-the-mends-of-ids-and-sweeps.md) | a bid, once the sheets for withdrawals were used up |
| [1430](bugs/1430-the-open-rounds-after-a-theft.md) | a thief's equivocation, and its use of the quota |
| [1707](bugs/1707-two-kinds-of-backup-revived-a-token.md), 2111 | a standing bid or a token, in a backup or a snapshot |

A sheet's header now has an optional *series*. Rules RP1 to RP5 and Q10 of [the protocol](../docs/protocol/inputs.md#replacing-many-sheets) say what it does.
Unless a figure is given, the options below were weighed on paper.

## Caps

| option | against it |
| --- | --- |
| Each plan has a floor, and sends all the standing bids again | Every restart or second device pays the whole quota again, which is why the mend in 11713455 was undone. A folder does not know another's values |
| A plan goes on under the floor of the one before | Two folders that go on at once add up again |
| Every plan replaces what it does not name | A hidden plan could replace an amendment, and keep the bid that it amended |
| **Only the highest plan counts, with the sheets that it names** | A plan can name only 16 runs of sheets. After more takeovers in one window, the oldest bids are placed again |

What counts is then just what one signer has held against its caps, and nothing is sent twice.

The model `plans` found a mistake in our first rule. A plan named all that the plan before it had named. If one of those sheets was hidden from the new signer, three bids stood under a cap of two. So a plan names only what its signer has seen.

We first gave replaced sheets the place of struck ones, outside the agreed set. Then no reader of the set would have had to change. But a replaced sheet can have four receipts, and the other three operators would call it late, so its sender would wait for ever. It now stays in the set, as a withdrawn bid does.

## Withdrawals

No finite book takes any number of separate requests, so somebody must merge them.

| option | against it |
| --- | --- |
| A sheet for each bid | A sheet is priced at 12 KiB, and a party seal lists 16,384 |
| Sweeps, as before | A worker had to read the party's sheets, and the party had to guess what the worker held (2002) |
| Workers release the last sheets by the clock | The unmerged sheets that wait would take them one by one |
| Merge under the same versions | Two copies of a folder that merge differently equivocate |
| **The client merges under new versions, flags the sheet, and paces itself** | It signs in the background. It first reads the party's sheets, and leaves out each row that a later decision has replaced |

In a test with one sheet of quota and no spare sheet, 240 single withdrawals over 118 s were all saved, in fewer than 32 merged sheets.
Where administrators close by hand there is no close to halve the distance to, so the pause doubles from 250 ms. After 31 merged sheets only a floor is taken.

Withdrawals no longer borrow from the pool, nor use the sheets of the quota. Sweeps and the later keys' allowance are gone, and were last in 4760f03e.

## Theft

We first wanted a *generation* in each sheet, so that one mechanism would serve theft, withdrawing everything, and [1471](bugs/1471-refused-below-a-strict-quota.md). But a hidden sheet that begins a generation would replace bids that were saved after it. Versions do not have that fault, since a later reservation outranks all that is hidden.
So a floor goes by versions, and disowning by the order of the keys.

A fresh quota is safe only if the thief's sheets are sure not to count beside it. The model `disowning` needs all of these:

- Each sheet that takes the second quota disowns by itself.
- A later key's rows take the second quota even before it disowns. Otherwise it would have two.
- Later keys draw from a stretch of their own, which is shorter by the first key's draws until they disown.

## Backups

| option | against it |
| --- | --- |
| Each plan carries the sealed list of standing bids and tokens | 500 standing bids are some hundred kilobytes in each round, which no quota prices. Lists of different folders must be merged, so a reader still needs every round |
| The ledger keeps a revision for each party | An entry for each removal, and state for 500,000 parties |
| **A removal saves a 16-byte tombstone in a sheet** | A folder reads each round that it has missed, 32 at once. A changed standing bid stops in the copy, and does not take the new terms |

A removal that never reached the operators before its folder was lost can still come back. Nothing outside the folder knows of it.

## What it costs

| | |
| --- | --- |
| a sheet without a series | 1 byte, and 32 bytes of a worker's memory. No gate and no entry changes |
| a sheet of standing bids | about 15 bytes, and 18 for each run that it names. Anyone can now tell it from a sheet by hand |
| the close | one pass over the shard's sheets, and one read for each party with a plan and a second sheet |
| a folder with standing bids or tokens | two readings of its own sheets in each window. After a start, colleagues wait for the operators |
| a change that narrows a standing bid | up to two sheets without rows |
| a worker | for each key, up to 32 sheets of last resort, but no more than its party can have rows. For a party that replaces its key, a second quota in the two open rounds |

The capacity pays for neither of the last two, as it did not for sweeps or the later keys' allowance. See [1452](bugs/1452-more-than-six-quotas.md).

## Repeated withdrawals (finding 2400)

[A later design](2540-one-account-of-room.md) has ended this.

A trial as a user sent one withdrawal of 20 bids four times, under a quota of 40. The repeats took all rows of last resort, so the next withdrawal was refused and its bids won.
Counting those rows for each sheet alone would have let a party make a worker hold 31 quotas of them. So the client saves them instead. It leaves out a row that repeats a saved withdrawal of the same range, and gives a request that withdraws no known bid only the rows that no known bid can need.
Such a request may therefore be refused. Requests that mix standing bids with many empty slots can still use the rows up, and then only a floor is taken.
On real processes the trial then held for 4 to 24 repeats, and failed at 40: the next withdrawal was pending for 20 s, and was refused at a close by hand. The cause is not known; Q10's doubling pauses are suspected.
The test is `repeats_of_a_withdrawal_leave_room_for_the_next` (client).

## After a disowning (findings 2401 and 2404)

The same trial found disowned postings listed as saved. They now leave the list. The folder that disowns now sends its own loads and cancellations again, within that request.
It only names a reference whose last row came from another device, since that may be the thief's. To have every device do so by itself would let a restored backup revive a load.

Another device read the disowning before its first bid, but waited for that sheet's receipts before it believed it. So the bid went against the quota that the thief had used up. It now believes any such sheet of its own key.
A bid that was signed before the device read it still stayed pending, until [operators came to remember the disowning](2540-one-account-of-room.md#a-bid-from-before-a-disowning).
