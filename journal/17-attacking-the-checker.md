# Attacking the checker

## The problem

A checker that accepts a leak says nothing. Hand-written cases find only the leaks that their author thought of.

## Random programs

A generator that respects labels would share the checker's blind spots. Ours knows types only. It proposes one
statement after another, many of them leaks, and keeps whatever the compiler accepts. Two properties are then
checked on the real engine:

1. A whole committee, with bids and messages delivered in random order, finishes and equals the central program.
2. Changing bids without changing what the *written* labels release to a coalition changes nothing that it sees:
   sizes, opened bits, clear parts of bids, results and carries. To tell a masked bit from a clear one, each run is
   made twice, with pads of zeros and of ones. A bit that flips is masked.

One run of 2,000 programs passed the first. It reached every operation, with 258 programs using commitments, 933
local code and 1,871 shares, 563 recipients that compute, 2,170 later stages and 1,564 aborts. One of 1,500 passed
the second, with 4,676 changes of secrets that left the view alone and 1,512 that changed a release and the view.
The ordinary test run tries 150 of each; see [93](93-a-second-look-at-random-programs.md).

The second property failed twice at first, and both times we traced it to the oracle. It counted a commitment's
hash as a view of the bid. And it forgot that a public input is public even in an auction that aborted earlier.
It has found no leak in the compiler.

## Can the tests fail?

We broke the checker in eight ways, and ran the refusals and the second property on 100 programs against each.

| rule removed | refusals | random programs |
| --- | --- | --- |
| a condition flows into a choice | caught | caught, by the validator |
| an index flows into its row | caught | caught, by the validator |
| sort keys flow into every column | caught | caught, by the validator |
| mixing rows forgets their senders | caught | caught, as a leak |
| lasting state forgets parameters | caught | missed |
| a loop forgets the last row's sender | caught | missed |
| a release's condition must be readable | caught | missed |
| an optional party carries its condition | **missed** | missed |

We had a case for the last, and it was refused for another reason. It has a second case now, which catches it.
So 100 random programs are good at flows and poor at names, and the written cases are no luxury. The seventh row
they cannot catch at all: the oracle takes whatever a `declassify` yields as released.

## The validator

Leaving out each step of a choreography in turn showed that the validator accepted a recipient who waits for an
output that nobody sends. It now requires the send. It takes labels from the checker, so it catches a wrong
selection, and a wrong label only where that makes shares turn clear without a `declassify`.
