# A schedule holds from its round on, and a limit for its role

Two commands of the administrators did something else than they said.

## The schedule (2101)

The ledger had one schedule: a round, its close and a period. Every close was counted from there, backwards too. So `--period 3600 --round 3` put round 0's close nearly three hours back, and a round with 299 s left closed in 15 s.

Reading the code showed four more of the kind:

- `admin schedule --round 5` without a period ignored the round, and stopped the open round's clock.
- A new schedule cancelled every move, and so took back the time that an outage had given an earlier round.
- A later version with more stages could run the earlier rounds past the later schedule.
- Intake counted windows with the latest version's stages, where the ledger used each round's.

| option | verdict |
| --- | --- |
| Refuse a later round | No new state. But five administrators cannot then agree on a change ahead of time, which is what `--round` is for |
| One schedule, and one that waits | A second later schedule either undoes the first, which is the same bug, or is refused. Folding the two also changes what an old move owes |
| **A list, by rising round** | Chosen. It holds 16 at most, since every calendar carries it. It costs a calendar one byte while there is one schedule |

Closes must stay in order, so the ledger refuses a first close less than half a period after the close before it, and a clock after rounds that are closed by hand.

A move puts later windows off by half a period each, until the schedule has caught up. Which period? The moved window's own never catches up with a shorter one. The later window's own adds 1,800 s to round 3 in the example,
and takes that back when the move is spent, after bidders have been told. The shortest so far does neither, and is why the required gap is half the shorter period. Both rejected forms were worked out on paper, and not run.

## A role's limit (2110)

`admin limit lane carrier` listed the role's members, and made a motion of their quotas. It missed the registrar's budget, the next budget, later `admit`s, and whoever joined between the command and its enactment.
With hundreds of thousands of members the motion was too long for the log.

| option | verdict |
| --- | --- |
| Let the command appoint the registrar anew | Two motions, and it refills the budget. It mends one of the four |
| Named classes, to which each admission points | Enacting would not depend on the number of members. But `Admission::quota` is read everywhere without its deployment, and a party's own numbers would need a class each. Not built |
| **The motion names the role and the chosen numbers** | Chosen. The ledger applies them to the members and the budget, and keeps them for later defaults. Quotas, sheets and intake do not change |

A number that is chosen for a role no longer makes the whole quota a chosen one. Otherwise no newcomer's bids would ever be cut again, and the role could not grow.

The ledger still visits each member once, as it does for a new version. That was not timed on half a million.

## Admitting after a retirement

4760f03e took this, and the loads' branch declined it. The cause was neither loads nor retirement: since quotas say whether they are defaults, `admit` lowers some that it used to take for chosen ones, and the ledger refused every limit of a retired rule.
It now refuses only when no round is left to open, and `admit` then lowers nothing.
