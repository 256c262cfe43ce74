# A new schedule and the seals

## The problem
`admin schedule` cancelled all moves and left the seals alone. Suppose that the log stalls at a close, and the administrators give the window another hour.
The operators have sealed, so they take no more bids, and their seals go into the log after the motion. The window is then agreed while the calendar
says that it has an hour left. Tests of the ledger and of seven intakes both showed this.

We found no way in which it lost a saved bid. An operator that had sealed gave no more receipts in that life, and the seal of an earlier life is refused.

## What we chose
All options were weighed on paper. Only the last of each row was built.

| case | options |
| --- | --- |
| The seals are not in the log | Voiding them only when a close gets later needs a comparison for every open window, and saves one round of sealing in a rare event. So **every new schedule counts as a move** of each shard that has no seal. Operators follow it with the code that follows a move. |
| The shard has a seal in the log | Five operators have closed, and the shard cannot be opened again. The calendar could keep its old close beside the new schedule, but that is one more way of telling a close. So **the log refuses a schedule that puts that close off**. The administrators repeat the command once the window is agreed, or give a schedule that leaves that close alone. |

A schedule may still bring a close forward. That is the administrators' decision, like `admin close`, and bidders get the new calendar.

The new ledger would refuse the seals in an old log that follow a new schedule, so we raised the format.

## The model
The `receipts` model now lets the close move once, as one of its two faults, and lets a seal be delayed so that the move overtakes it. Its operators now close because
their peers have sealed, since no move overrides the administrator's word. With a log that takes a seal from before the move, the search loses a saved sheet.
The model has no clock, so it says nothing of when a close is told.
