# What loads and rules do when a disaster loses the latest records

## The problem

A resumption can declare a round lost, if damage has taken its record from the survivors too. The tests lost only old rounds. Reading the code for the latest ones showed three waits without end.

| the lost round | what waited |
| --- | --- |
| is agreed, and the ledger lacks its report | The ledger, for votes that nobody can make. The next round then takes no seal |
| is the one before the open round, and loads rest | Every worker, for the terms in its record |
| is needed by a round that is unpublished | Every bidder. The plan said `STUCK`, and the rule took bids that it could never clear. 4760f03e had refused them |

The second is the likely one, since a report follows its results within a second and a real market always has loads that rest.

## The options for lost terms

| option | why not, or why |
| --- | --- |
| Run the loads without terms | A rule may read absent terms as no limit, and then the load would go to a bid above its reserve |
| Stop the rule, as for lost state | Every party would have to be admitted again, for something that shippers can simply post again |
| Give the open round up too | It throws away saved bids on new loads and on the administrators' auctions, and its successor would have no head to follow |
| Take the runs out of the listing | Their numbers are given out, and bids name the later ones |
| **Keep the runs, count no bid in them, and end their loads** | Chosen. Older loads have lower ids, so one id in the listing names them all |

The listing changes only while its first window is open, and the resumption starts every clearing anew. Once that window is agreed its results may have been published unseen, so the rule stops instead.
It also stops under a rule with groups, where a carrier's limit for a whole group lies in the first auction, and would go with it.

## A round that is lost before its report

The ledger lists the next round by itself, and ends every load. Those that ran end as `RunLost`, which the agent shows as `unknown` and posts again only on its owner's word.
We first meant to keep the loads that had not run. But their terms were in the same record, and so was any cancellation, after which the shipper may have given the freight away.

What was posted in that round leaves no load and no end. Its poster has the event `round.lost`.

## Stopping

A flag that refuses sheets would have needed a new refusal in the gateway, the client, the agent and both pages, and would have left bidders waiting for the open rounds' results.
So the resumption retires the rule, passes over its open rounds, and calls them lost. Every reader knows both already. The last round stays what a bidder may have been told, and `refound sign --stop` guards the step as it did in 4760f03e.

The open rounds had no awards, and yet are told as rounds that may have had some. That errs on the safe side.

The plan also called a rule stuck whose round had its first stage stored, and so needed nothing from the lost round before. That was harmless while it was only a word, and is mended.

## Tests

`ledger::loads::tests::lives::losses` has each case in the ledger. On real processes, `a_load_whose_resting_terms_are_lost_...` and `a_rule_stops_and_refuses_bids_...` have the last two.
The first passed without its safeguard at first: `lane` makes no deal without terms. It now runs a rule that does.
No test on real processes loses a round before its report, since nothing there can hold the report back. There is no model of these rules: each is one step of the ledger, with no message.
