# Confirming and dropping: a design, not built

## The problem
A winner should confirm or drop a load, and a dropped load should go to the backup or back to the board. Two agents have no channel between them, and one outside the exchange would not do:
a carrier could show that it confirmed, and the shipper that it heard nothing. Both need the same verdict at the same close.

## The design
Make the answer a second stage of the rule. **It needs no node code**, now that groups go together with stages.

1. Stage one is today's auction. It names a public `offered` carrier, and tells that one the price.
2. Stage two takes `accept: bool` from that carrier, and `stand_by: bool` from any bidder. Silence is a drop, since a shipper cannot plan on a truck that may not know.
3. Its public `winner` is the offered carrier if that accepts, or else the backup if that stands by, at the price that it offered. A public `dropped` names who declined, and a table in persistent state can count those.
   Any bidder may stand by, so that nobody learns who was second unless it wins. Trucks are counted again across the group.

A load with `won_by=winner` then needs nothing new: without a winner it goes back to the board, and journal 1121's rule still allows one final award.

## What the agent lacks
- It would list stage one's result as an award, since it goes by types. A rule must be able to say which output is final. Stage one's event is then `award.offered`, and stage two gives `award.made` or `award.dropped`.
- The page needs *Confirm* and *Drop* on an offered award, and a standing bid needs to confirm by itself.
- Postings travel in a round's first stage, and the last result comes after the second. That still gives every second round.

## What was set aside
| option | why not |
| --- | --- |
| A drop hours later, as an auction of its own that the carrier posts | One rule has one kind of auction and one posting role. A second deployment would do with no node code, but the agent would have to attend two at once, and prove the award to the second |
| A signed note in the log | It needs node code: an entry, a quota, a subscription, and a row in the threat model. It is the right way if late drops matter more than a frozen protocol |

It was built afterwards, with other prices than these: see [1170](1170-confirming-and-dropping.md).
