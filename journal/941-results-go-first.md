# Nothing else runs between a close and its delivery

## The problem
On workers of four cores with 12,500 parties each, a third of the processor time during the clearing went to 20,000 repeated watches. Each worker also got 6,000 questions about a round that was not open.
A profile of 3,028 parties showed the calendar too: it was written to every party at the agreement, just as the clearing began. The record was encoded 300 ms after publication, however many answers had yet to leave.

## What was built
The gateway holds a claim for each watch until its answer has been written (`worker::precedence`). The record, and so the voucher, the refill, the next round's postings and its output keys wait for those.

| work | now |
| --- | --- |
| the calendar after a close that was due | shares a write with the party's results. A moved close, an early one and any other change still go at once |
| a repeated watch | none from the close until 0.5 s, plus 1 ms for each auction, and 10 s at most |
| a question about a round that is not open | once, and then every 16 to 64 s. The calendar ends the wait. It was every second |
| a question about postings | repeated after 2 s and not 250 ms, since the gateway keeps it |
| the first questions about the next round | wait 50 to 100 µs for each auction, and 2 s at most, so those who are served first do not hold up the rest |

A stalled window may need the very work that waits. So a wait lasts at most 5 s, a twelfth of the period, and 5 ms for each waiting bidder.

## Options that lost
- **Priorities in the heavy pool.** Its tasks do not yield, so a record that has begun would still hold a core. And postings, calendars and watches do not run there.
- **A longer fixed lull.** It would be too short for a large round and needless in a small one.
- **A hold of the postings in the ledger.** They are listed only on three votes, so to hold the votes is enough, and needs no new rule.

## A wrong guess
At first the calendar was held only if nothing but its open window had changed. But a close also drops the moves that are spent, so the first close after each new schedule went out at once. A test that counts frames found it.

## What is not held
Motions, the vote on the stock, and the bidders' probes, of which each sends one to one operator every two seconds. The gain of each hold was not measured by itself.
