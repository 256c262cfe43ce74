# A rule's other versions after the migration, and events that come late

## The problem

In format 12 each version of a rule was a deployment, and an agent read all of them. The migration makes each a market, and an agent attends one. So a carrier that had accepted the successor
never heard of a win under the earlier version, and a shipper could tender that freight again ([2340](bugs/2340-a-win-under-an-earlier-version.md)).

A second hole was beside it. A posting of format 12 ran as a plain auction, so its award has no reference in the record. Only the folder that had posted it knew one, and only for its last four rounds.
In 4760f03e every folder knew them all.

## Who reads the other market

| option | why not |
| --- | --- |
| Refuse the plan until every earlier version has ended | Parties that have not accepted still trade there. It does nothing for a folder that was off |
| Read it until the folder's last sheet there | The party's other devices may bid or post there later, and a new folder has no sheet |
| Learn the versions from the folder's files | A new folder has none |
| Let the state hold several live markets | Every part of the agent names the one market |
| **A second reader with a state of its own, until that market ends** | Chosen. It is the agent's own reader, so gaps, lost rounds and news need no second code |

The genesis names each market's rule and its first round of loads. It is in every welcome already, so no request is new.
The cost is a second set of links for as long as the old version runs, as in 4760f03e. A new folder of a carrier reads no other version: it would send years of old awards to a webhook.

## Where its events go

Ids follow from the record, and the other market's events have no place in this one's.

| option | why not |
| --- | --- |
| Before round 0, with the imported ones | A webhook has gone past that, and would never send the win |
| After the open round | The list would show an id above the open round's awards, and a reader that took it would skip those |
| Hold the feed until the other market has caught up | Its open round may never close |
| **In the upper half of the last page that has been read** | Chosen. Every reader is before that, and the record's next page is after it |

Such an id was the folder's own, as were those of a lost stage that turned up. [3000](3000-one-id-for-each-event.md) has replaced this.

## References from before the migration

The records keep the party's sheets, and format 12 listed one party's postings by rising reference. So the reader fetches the sheets of the round before an award, and pairs postings and auctions that have equal parameters in order.
If their numbers differ, each of those references becomes `unknown`. This replaced a table of the last four rounds and a guess by parameters.

A poster reads all such rounds before it posts a reference that is not live. That is slow for a new folder in a market with a long past in format 12, and the answer is 503 meanwhile, as it was in 4760f03e.

At first only awards were read in this way. An independent test then had a load awarded that was cancelled before the migration (finding 2601). A poster now reads its sheets of each such round.
A withdrawal counts as a cancellation, unless it only moved the load to a later version, or a draft was added after it. A reference that was merely posted takes `again=0`, and is in no list, since another device may hold it as a draft.
A new folder reads the latest rounds first. So for a moment it listed as cancelled a load whose last auction, in an earlier round, had awarded it.
Such a cancellation is now kept aside until every round of every version is read.
