# The staff's page

**The problem.** Administrators learnt of a motion only by typing `admin pending`. No node logged one, an approval lapsed in silence, and nothing listed what had been enacted. A registrar read applications as lines of JSON, and could accept only whole files.

## Serving it

| option | verdict |
| --- | --- |
| Pages rendered by the command, on a loopback port, with a token in the address | The least code. But whoever takes the port after the command has ended can show a false motion, or collect pasted applications. The board had that bug once |
| The board's way: the page is a file, and talks through an encrypted channel | **Chosen.** The port, guard and channel became `agent::PagePort`, which both now use |
| Routes in the agent | An agent has a party's key, and staff have other keys |

There are two commands, `admin page` and `registrar HOME page`, since each has its own key. They answer by the functions of `admin pending`, `admin approve`, `status` and `registrar`, so the page can do nothing that the commands would refuse.
The registrar's folder is locked only during a change, so its commands work beside the page.

The list of open motions changes by itself, and a row could move under a click. So a row has only "Read", and the button that approves stands below the motion's whole text and names its id.

## The history

The ledger keeps only the ids of enacted motions. A journal of them on the control node would be a second owner of the fact, and a new disk would lack it. So the command reads the log from its genesis once, follows it, and keeps the latest 200 motions.
That takes as long as an audit of the log. It was tried only on a log of a few rounds. The other sections do not wait for it. The log has no times, so a motion shows its deployment's open round.

## The alert

`motions_awaiting_us` counts the motions that a peer says it approves and that our administrator has not handed us. One cheater can raise it, so the alert is a ticket and wakes nobody. Waiting for three approvals would end that, but then nobody would hear of an honest administrator's first.

**Test.** `crates/agent/browser/staff.test.js`, on real processes. It does not cover the log lines for a refused motion or a lapsed approval.

## What an independent trial found

`admin pending ID`, and so the page, printed a motion with `Debug`, which shows eight digits of a key. A cheating proposer could have searched for a key that begins like the one a bidder had sent. A motion is now a line for each row and JSON for the rest, with whole keys.
A mailbox that is reviewed again showed all its accepted applications as new, so `review` now names their parties and the page leaves them out. Reviewing 402 applications took 0.4 s before that change, and accepting them 2.8 s.

Not built: a search of parties beside "Suspend", and flags in `review` for a wrong market or a taken carrier number, which only `accept` refuses.
