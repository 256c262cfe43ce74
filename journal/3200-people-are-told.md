# People are told: lost bids, new loads and batches

A trial as an exchange found that a carrier's system heard only of wins and offers, and that webhooks went singly: 10,000 events would take 18 minutes to a receiver that needs 100 ms (finding 2131).
Two promises bound the design. Every folder of a party tells the same events under the same ids, and a receiver that was written for an earlier release keeps working. The options were weighed on paper.

## A lost bid
| option | against it |
| --- | --- |
| An event for each auction | A carrier with 600 bids a round would keep a receiver of single events busy for a minute, and its next awards would wait |
| One event a round, from the results that concern the party | This was built first, and the independent check found it wrong twice. A limit of trucks is a line in the round's first auction, which was then called lost. And a new folder skips the rounds in which its party has won nothing, so it lacked the event. To read them all would undo the ten seconds of a year's catching up |
| **A notice to the webhook, from the results and the party's own bids** | It tells only of rounds that are decided while the agent runs. A program that asks has the results and its bids |

## A new load
What a folder follows is its own choice, so this cannot be an event. A program that asks has the listing already. So only a webhook gets it, as a notice that waits for no event and is dropped when its round closes.
A highest id would not do as a cursor, since a load with a later first run has a lower id than loads that were told before it. The ids that were told are kept in memory, so an idle folder writes nothing, and a restart tells the open loads again.

## Batches
A list is another shape of body, so the receiver must ask for it. Its `webhook-id` has the first key and the count: a list can grow across a restart, and a receiver that drops repeats by that header would lose the new part.
10,000 events are then ten requests and ten writes to disk. That is a count, and was not timed.
