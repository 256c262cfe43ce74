# How much of a quota a process draws

## The problem
Under a strict quota a process signs only rows that it has [drawn](711-drawing-a-quota.md), and a party's draws end at two quotas. A draw takes a round trip to five operators, and what a process has not signed when it ends is lost.
No process can tell a restart from a restored backup, so every restart loses that much.

## Options
Only the last was built. The others were worked out on paper.

| a process draws | against it |
| --- | --- |
| Its whole quota at once | The third process of a round can sign nothing. Each `bulkhead bidder` command is a process |
| A fixed eighth ahead | After eight restarts the party begins to lose its quota |
| Just what it signs | Every request takes another round trip, and an agent can sign nothing while the operators are out of reach |
| As much again as it has drawn so far | Never more than two quotas without a loss. But an agent's first bids of each round still wait for the operators, at the first, second, third, fifth and so on |
| **Half of what its party can still afford to lose** | |

What the party has lost is the end of the furthest draw, less the rows that it is known to have signed. It can afford one quota. So the first agent of a round draws half a quota when it takes stock, the next a quarter, and no number of restarts reaches the quota itself.
That draw is part of the window's one reservation. A process that has not taken stock may end after one request, so it draws ahead no more than it has drawn before.

The margin depends on what others have drawn, which comes with the first answers. So it is worked out anew until the process first asks. If a rival's draw then leaves no room for it, the process asks again without one.

## Signing twice
How many rows a request takes is known only once it is signed, since a resend of a given version takes none. So the client signs, and throws the sheets away if it has not drawn enough. They have been neither journaled nor sent.
Counting beforehand would have needed the rules for resends twice. A bad file draws nothing either way.

## What it costs
- An agent signs half of a strict quota with no operator in reach, where it signed all of it. Beyond that a request waits, and appeals.
- A command that bids under a rule with groups, or that posts, makes a second reservation.
- A process that dies between its draw and its sync loses those rows. Beyond one quota of such losses, the party can sign less than its quota, and is told so.

## A wrong guess
Every poster has a strict quota, of postings alone. At first its plain bids waited for its earlier sheets too, and three timely sheets of the lab's `hops` came late. Only rows of a kind that is limited wait now.

## Tests
`quotas` in `client`: five lost disks sign two quotas, also when each draws by an appeal, and forty restarts cost nothing.
