# Loads that the exchange holds: built, and not yet in the product

## The problem

A shipper's agent keeps its loads, and posts each of them again in every round. Two folders of one shipper therefore hold two truths.
Bugs 1327, 1354, 1403, 1411, 1802, 1934, 1961 and 2001 all come from that, or from ids that each folder gives out for itself.

## What is built

Commit 3cd3034b has it, and is in this history without its changes. Its entries 2220, 2240 and 2260 give the design and the options.

- The ledger holds each load, lists it in each round until it ends, and refuses a reference whose end the poster has not read.
- A load's secret terms rest with the workers, so the shipper need not be online.
- The agent has one reader and one store. Its ids follow from round, stage and place, so every folder gives the same.
- The page has one view of loads, where it had loads and postings.

It changes 645 files, by +27,149 and −22,493 lines. The agent's source falls from 21,345 lines to 18,604.

## Why it is not in the product

It changes the ledger, the records, the client, the agent and both pages at once, and no part works without the others. The whole suite has never run on it.

| still needed | state |
| --- | --- |
| The later work of the main line | Not merged. About 17 files conflict. Until then it lacks the mend of leak 2402 |
| `verify/history/agents.py` | Has never passed. In one run three operators did not come back from a pause, for an unknown cause |
| `resting::a_new_version_ends_every_load` | Has never passed |
| The pages | 25 of 29 browser tests passed, and the phone's have not run. Sealed terms are no longer shown |
| The command line | `shipper` and `bidder post` use the agent's routes. The other `bidder` commands do not |
| Changed tests and promises | Several tests became looser, and none has had an independent review |
| Eight planted bugs | Never seen caught |

Two of its goals are missed:

- For 50,000 loads with terms the log grows by 16%, although log and sheets together shrink by 42%. Without terms the log shrinks by 24%. These are encoded bytes.
- A new folder would read a year of news in about half an hour, by arithmetic. A worker reads a piece of 1 MiB for each round, so it needs an index by party.

## How to take it up

Git counts 3cd3034b as merged, so merging the main line into it would undo it. Call the merge that records it M.

1. Branch from 3cd3034b, and merge M's first parent.
2. Merge M with `-s ours`.
3. From then on, merge the main line as usual.
