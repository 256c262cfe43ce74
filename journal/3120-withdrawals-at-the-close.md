# Withdrawals that are taken at the close

[4040](4040-withdrawals-need-no-more-time-than-bids.md) has since replaced the pause between parting sheets, and given them a model.

## The problem

[One account of room](2540-one-account-of-room.md) left three ways to lose a withdrawal. Two had tests that were expected to fail.

1. After a flood, a key has 32 merged sheets. Where administrators close by hand, its client must pause ever longer between them, and a withdrawal that waited at the close was lost. Its bid then won.
2. Withdrawals of thousands of empty slots were refused.
3. Under a strict quota, a request whose bids were over it was refused whole, with its withdrawals.

## Any number of withdrawals before an unknown close

Each may be the last, so operators must hold something new for each. A book only grows, so that cannot be in the book.

| option | against it |
| --- | --- |
| A sheet of last resort for each bid that is placed | A party may place 2^21, and a party seal lists 16,384 |
| More sheets as time passes | No bound on memory, and peers could not judge a book by its contents |
| A later sheet replaces an earlier one in the book | Seals, copies and recovery all rest on books that only grow |
| A last call: a close by hand waits 2 s if a withdrawal was refused | A timer decides, and the client must be online at that moment |
| Hold every sheet of last resort until the close, and delete the pace | Less code, but after the first few no withdrawal is saved before the close |
| **Hold a process's latest sheets outside the book, and take them at the close** | They are in memory only, so after a restart the client must send them again, as it does any pending sheet |

Such a *parting sheet* has all that waits, so the latest says all that the earlier ones did. The paced sheets go on beside it, and give receipts before the close.

Operators close at slightly different moments, so they may hold different latest sheets, and a sheet needs three sightings. So each holds two, and a client signs four a second at most.
Once three operators have closed, the others close within a hop. The last three honest ones therefore share a sheet, if hops take under 250 ms. They sight and book it, and any five seals have one of theirs.
With slower hops, and a client that signs throughout the close, the waiting withdrawals can be lost, and are reported as refused. This is argued, and tested with eight devices. It has no model.

In a window without a clock, a sighting needs a roll call that was put after the sheet had come. That is called when the sheet is held, since nobody answers one after the close.

A key can now make a worker hold 48 sheets that the capacity does not pay for, where it was 32.

## Empty slots

No sheet needs to say that an empty slot is empty, if it turns out to be. After the close the client reads its party's sheets from five operators. If no bid stands that the request was to withdraw, it has had its whole effect, and is saved.
The same reading gives the verdict on requests that a parting sheet has carried.

What is left cannot be had. A bid from another device, which no operator has shown and none has saved, may lie in any of millions of slots. To cover any set of them that a party may name takes a bit for each.
So beyond 64 such slots in a sheet, and with no spare sheet, that bid can stand. The party is then told that its request was refused, and a test shows that. A floor covers all such bids with no row.

## A strict quota

The sheets with bids are signed as before, and never leave the process. The journal notes each one's refusal, so that a repeat of a named request gets the same answer after a restart.
To return an error and send the withdrawals all the same was less code. But the caller would not have learnt whether they were saved.

## A mistake

Workers first told a process's latest parting sheets by their highest version. But each slot has its own versions, so two old sheets could outrank every later one, and the last withdrawals were lost. The test passed under two schedules of eight.
Parting sheets now have serials, and it passes under all eight.
