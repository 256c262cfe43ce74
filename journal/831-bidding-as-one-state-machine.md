# Bidding as one state machine

## The problem
`journal`, `own_sheets`, `rivals`, `submitter` and `versions` imported each other. A bid crossed three asynchronous locks, and each reading and each check for rivals was a task of its own. Findings 173, 263 and 298 all came
from two such tasks that overlapped, and only a lucky schedule in the simulator could show one.

## The design
`client::bidding` takes inputs and returns effects, and `client::driver` is its one task. A call is a list of needs: a range, a reading, rows, the signing. Choosing versions, checking the quota, signing and naming are one step.

| question | chosen | the other way |
| --- | --- | --- |
| Who repeats a question? | The machine lists *jobs*, and the driver keeps an inquiry for each | Timers in the machine would copy `quorum_rpc`. Effects that start and stop a question can forget to stop it |
| Who pages through the party's sheets? | A job, since that shares no state | |
| Where is a large request signed? | The caller takes the whole machine to the heavy pool, so receipts wait meanwhile | Lending out the register brings back the gap between steps |
| A reading shows a version above our range while we are reserving | The attempts begin anew | They used to be waited for, even [one that could not end](bugs/563-a-reservation-for-another-window.md) |

The client's 220 tests were the acceptance test, and 218 passed at the first run. One was the expected failure below. We took the other for a test that relied on timing, and changed it.
That was wrong, as two of the agent's tests showed: a flush went through the task, missed its sheet's sync, and waited 8 ms for the next. That is mended, and the test is as it was.

**At first the task signed too.** A caller could then give up after the signing and before its tickets came, and the agent would have said that nothing was sent. The caller now borrows the driver for that one step.
As before, a request of over 256 orders goes on once its signing has begun.

## The search
`bidding::search` runs the real machine against the workers' real `Grants`, with four operators of which one cheats. Processes on two folders amend one posting, crash, lose their folders, overhear grants,
time out and get answers late. In every state, no two sheets share a version, none leaves before it is durable, no saved sheet is below an earlier one, a lone folder is never contested, and nothing waits in vain.

It is a plain depth-first search. Stateright wants a hash of the state, which would put `Hash` on sheets, keys and reservations. A process's state follows from its inputs, so we hash those. That merges fewer states, so the budgets are small.

| search | states |
| --- | --- |
| three posts | 26,132 |
| two posts, a crash and a lost folder | 22,818 |
| two posts, a timeout and an overheard grant | 165,391 |
| two posts, a reading beside them, and one late answer | 158,654 |
| one folder, two posts and two crashes | 4,460 |

It found no fault in the machine. It finds each of five planted bugs:

| taken out | what it finds |
| --- | --- |
| giving up a range that a sheet has passed (finding 173) | a version beyond its range |
| beginning attempts anew after such a reading | the same |
| V5 | a saved sheet below an earlier one |
| V6's wait for the answers, or for their sync | a sheet that its own folder contests |

It does not cover findings 263 and 298, which are about time, nor workers that restart. The simulated tests do.

## A repeat after a crash between terms and posting
[781](781-a-repeat-signed-its-terms-again.md) rejected keeping the versions on disk, since a backup and its original would then sign two sheets with one version. They do not if **the salt is kept too**: a posting's sheet has no pad,
so both sign the same bytes. The new record `Begun` has the postings, their versions and that salt.

The other obstacle was that the restarted process's own range looks like a rival's. But the terms were checked under V5 after those versions were chosen, so any higher range belongs to a later request. The posting's sheet
is journaled as if the grants had shown nothing, and is saved unless a reading shows a higher version.
