# One id for each event, also across the migration and a lost round

## The problem

P79 and P221 say that every folder of a party gives an event the same id. Three kinds broke that, and the promises had been narrowed to fit.

1. What an old folder had told of its own loads was numbered by that folder. Two devices gave one id to two events (finding 2602).
2. `round.lost` took the id that another folder gave to that stage's first award. If the stage turned up, its awards went after whatever the folder had read.
3. So did the events of a rule's other version of format 12.

For the second, not all can be had. A folder that lacks a stage must give later events, or stop for ever. When the stage turns up, its award has either the common id, which is behind that reader, or another.

## Old events of loads

| option | why not |
| --- | --- |
| Derive them from the record | A load that was cancelled before its first posting never reached the exchange |
| Ids from a hash of the reference | 50,000 in 2^27 collide about nine times, and the order is lost |
| Drop them | They are stored data |
| **A list of their own, under the old ids** | Chosen. `?earlier=true` has the whole old feed, so an old reader can finish with the id that it has |

## A lost stage

The loss has a page just before the stage's, and the stage's events keep theirs. The webhook is *owed* those that it is past. A reader of the feed was told of the gap, and asks again from there. That is its cost.
Awards of a later stage begin at a fixed place, since a folder that has lost the offers cannot count the drops before them.

## Another version

| option | why not |
| --- | --- |
| Merge by the heads' times | A window can be agreed long after its seals, so a timer would decide whether a reader misses an award |
| Each head names how far the other markets have got | Exact, but a field in every head for ever, for a case that ends with the migration |
| A feed for each market | A reader that knows only one would miss a win again (2340) |
| Hold every party's feed until the old market has passed the migration | A version that is closed by hand would stop readers who have nothing there |
| **Before round 0, and hold only where the party had sent something** | Chosen. Format 13 runs versions one after another too |

Every folder now reads the other versions, as far as an earlier release could have sent anything there, and numbers their events in order on one page. The late pages and their lock are gone.
The cost: a reader from 0 waits for at most three of the old version's closes, once, if the party has a bid or posting in them. What a device that stays in the old market does after those rounds is told only in that market.

Three corners remain, by reading. If such a device first bids in those three rounds after the others have looked, their lists and webhooks get the award, and readers that are past it do not.
An old folder with a gap in its history numbers the other version's awards anew once it has reached the operators. A disaster that loses a round of the other version shifts that page's later ids in folders that lack it.

[4042](4042-repeats.md) has ended these three, and the cost to a reader of a lost stage.

## Tests

`formats::twelve` and `formats::versions` compare every id and key of migrated folders with a new one's. `a_folder_that_was_off_tells_of_the_loss_of_later_wins_and_of_what_turns_up` does so for a lost stage.
