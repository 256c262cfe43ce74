# Two cheaters that grant nothing, beside one dead operator (finding 187, open)

## How it showed
An independent tester of the core suspected it while reading for [finding 182](482-no-common-range.md), and the simulator confirmed it. One operator is away through the rush. Two cheaters say in their heartbeats that
they are able, and answer no `Reserve`. A process that has not reserved for this window cannot sign, no close moves, and its bid is refused as late. An agent that has prepared can still sign.

## The cause
A range takes five grants, and only the bidder sees who withholds one. The four honest workers count the cheaters as able. A signed sheet needs only three honest operators to count, so this came in with [reservations](345-versions-are-reserved.md).

## Why it is open
No mend has been built. These were weighed:

| way | what stands against it |
| --- | --- |
| Sign on four grants | Those four and a later five may share only the cheaters, so a hidden sheet could again overturn a saved amendment |
| Take a bidder's word that it cannot reserve | Any bidder could then move any close |
| Workers ask each other for trial grants | Cheaters would answer those, and still not the bidder |
| Workers pass a reservation on, collect signed grants for its bidder, and count a peer that gives none as unable | Nothing in principle. It needs signed grants, new messages, and a bound on what bidders can make workers do. **This is the one to try** |

## The test
`two_cheaters_that_grant_nothing_beside_one_dead_operator_cost_no_bid` (the lab's `outages`) is expected to fail.
