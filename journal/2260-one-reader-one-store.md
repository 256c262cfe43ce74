# One reader, one store, and ids that any folder can make

The agent had 21,345 lines. Several tasks each read the rounds for themselves, for results, awards or loads. Each kept its
own kind of file with its own checksums, and none of those files was on the `Host`, so the simulator's disk faults never reached them.
A quarter of the code kept loads alive by posting them again each round. The exchange now holds the loads.

It is now four layers, of which each names only those before it: `model` (pure), `store`, `driver` (the only reader of rounds and the
only signer) and `api` (the only one that knows status codes). That came to about 17,700 lines.

## Ids

Each folder counted its own awards and events. A reader that came with its last id to another folder, or to one restored from a backup,
missed awards or got them twice. Several guards tried to notice, and each had a hole (1961, 1962, 2001, 2003).

| option | why not |
| --- | --- |
| An opaque cursor beside the id | Every integration, the webhook and `Last-Event-ID` would change, and the id would still mislead |
| Count from the party's first round | A new folder would have to read all history before it could number today's award |
| **The id is the position:** round, page of the round, place on the page | Chosen. Ids still rise and stay below 2^53, but they have gaps |

A round has a page for its listing, which ends loads, and one for each stage. The one rule left is that a reader is never taken past a
round that the folder has not read. `History` keeps the ranges that it has, and a stream waits at a gap while the driver fills it.

An id of an earlier release is below all of these, and gets 422. Guessing its place would have brought the old bug back.

## The store

One journal of all changes was the simplest, but a start would read a year of results. So the state, which is small, is a snapshot
with its changes, and each window that concerns the party is a journal of its own that is opened when asked for. A round with nothing
for the party only widens a range, and the client drops a round's journal if it holds no sheet. So an idle folder does not grow.
The cost is that the results of such a round cannot be shown in an outage.

One plain file is left. The roll of tokens in force must know that it is a copy, and a journal cannot.

## After an absence

The exchange links a party's wins and its loads' ends in a chain. The agent follows it, and reads only the rounds that it names. That
needs a rule whose award the operators can see, as a public `winner` is. Under one that tells only the winner, for the administrators'
auctions, and for the offers of a confirming rule, it still reads each round, sixteen at a time.

## Tendering again

The old flags `repost` and `reaward` said "whatever has happened, do it", so a repeated request or a stale page could tender a load a
third time. `again=` names the id of the load that has ended. Once that has a successor, the same request does nothing.

We thought of passing over an upload that equals the live load, so as to keep its id. But the operators would then see from the
silence that the sealed terms had not changed. So a live load is replaced.

At first any row replaced it, and an expired reference was free. A review showed that an old file then undid a later change, or tendered freight that had found a truck elsewhere. Both ask again, as they did in 4760f03e.
A folder cannot compare terms that another has sealed, so it leaves such a load as it is, and says so.

## Old folders

The first plan put all old events in a prelude before round 0. But the agent then read their rounds again, and told each award twice.
Now each goes to the place that any folder would give it, and keeps its key. Only other markets' events are in the prelude.

Live loads become drafts, which the owner resumes with one request. The exchange never knew them, so it cannot tell whether another
device has cancelled one or resumes it too. Before a draft is posted, the agent reads the result of its last run, so one that was
awarded during the upgrade is not tendered again. A new folder cannot know which references were awarded before the upgrade.
