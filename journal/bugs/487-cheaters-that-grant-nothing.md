# Two cheaters that grant nothing, beside one dead operator (finding 187)

## How it showed
An independent tester of the core suspected it while reading for [finding 182](482-no-common-range.md), and the simulator confirmed it. One operator is away through the rush. Two cheaters say in their heartbeats that
they are able, and answer no `Reserve`. A process that has not reserved for this window cannot sign, no close moves, and its bid is refused as late. An agent that has prepared can still sign.

## The cause
A range takes five grants, and only the bidder sees who withholds one. The four honest workers count the cheaters as able. A signed sheet needs only three honest operators to count, so this came in with [reservations](345-versions-are-reserved.md).

## The mend
A bidder that has waited half a second for its range *appeals*: rules A1 to A4 of [the protocol](../../docs/protocol/inputs.md#appeals), which also has the argument. Each worker that it reaches in the rush asks all seven for a signed grant.
With five, or with a rival's higher number, the worker has something that the bidder can check and go on with. With neither for 2 s it is out of touch, whatever the heartbeats say. A reservation that is answered in time is as it was.

| what lost | why |
| --- | --- |
| Sign on four grants | Those four and a later five may share only the cheaters, so a hidden sheet could again overturn a saved amendment |
| Take a bidder's word that it cannot reserve | Any bidder could then move any close |
| Workers ask each other for trial grants | Cheaters would answer those, and still not the bidder |
| Unsigned grants, believed on three workers' word | Cheaters would grant to one honest worker. With them it refutes the outage, and its word alone is nothing to the bidder |
| To pass the reservation on under V2 | A cheater could refuse it for ever, by naming a start above its height. So an appeal is granted whatever the start, against the grants that the worker has recovered |
| To pass on every reservation | Each would cost every worker seven signatures, in every shard of every window |

## What it cost
- There is a new request, a new reply, two notes between counterparts and a signed statement. The format is 11.
- An appeal costs each worker up to seven signatures made, and about twice as many checked. A worker opens at most 320 a second in each shard of a window, and only in its rush.
- While an operator is away, cheaters that leave an appeal unanswered now hold the shard until it is back. They always could, by falling silent.
- If five operators take over 2 s for a round trip and a sync, an appeal moves the close. That timeout does not grow with the distance.
- A range that was won below some worker's start rests on that worker's recovery of grants (W3), and no longer on its start as well.

Cheaters can still delay a reservation by about 2 s without moving the close, as they can make any gap that is shorter than an outage. If 640 parties appeal at once, the last waits 2 s more for its turn.
They could also withhold other answers that a process needs before it signs, which was [finding 230](530-cheaters-that-withhold-other-answers.md).

## The tests
In the lab's `outages`, `two_cheaters_that_grant_nothing_beside_one_dead_operator_cost_no_bid` was expected to fail, and now passes as it was written. The three after it have cheaters that grant the workers nothing, that grant to one worker alone,
and that give answers which a bidder cannot use (the new cheat `stingy`). `appeals_move_no_close_while_five_honest_operators_are_up` guards against needless moves.

The intake's `appeals` has seven false answers, and bidders that try to move the close: past a forged rival, unsigned, outbidding themselves, below every start and above every ledger.
The client's `appeals` has a hidden sheet against a saved amendment, for each mix of the two ways to a range and across a restart of all workers. It also has false rulings, and disks that hang.
The planted bugs `appeal-overlooks-a-rival` and `open-appeal-ignored` take out the two checks that the mend rests on. No model in `verify/models` covers versions.
