# Postings take their versions from the ranges of bids

## The problem
Postings were built when a process chose versions by its clock, and bids have since got [reserved ranges](bugs/345-versions-are-reserved.md). Put together, the two compiled, and were wrong in three ways that we found by reading.
A posting reserved nothing, so a restored folder could use a version twice, and lose its load as an equivocator. The search for another process's sheets saw only bids, so an outranked posting was called saved.
And bids reserved in the shard of each auction, where the workers no longer have the party's sheets.

## What we chose
**One range for a window**, in the party's intake shard. So the client's ranges are no longer kept by shard, and bids for three shards take one reservation and one sheet.

**One path to a signature.** Bids, postings and terms all go through `sign_and_send`, which holds the range, the name and the quota. A sheet gives the version of each of its rows with its *subject*: a slot, a posting or a posting's terms.
The contest of rule V5, and the taking back of sheets, work on subjects.

**Terms carry a version of the round before.** They are in a sheet of round r + 1, and name a version from the range of round r. They need no range of their own. A version that is taken back with them is held against the range of round r.

| if terms are contested | |
| --- | --- |
| Post all the same | The other process may have terms under the same version. Neither would count, and the load would be sold with no reserve |
| Reserve anew and post again, unasked | Nothing shows whose word is the later, so this could overturn a change that the other has been told is saved |
| **Post nothing, and say why** | The caller decides, as for a bid |

**Half a second, with one exception.** Postings first waited without end for the party's sheets. Two silent operators and one that is away could then keep any load from being posted. They now wait half a second, as bids do.
Only terms under a version that the caller gives still wait, since no range keeps those apart from an earlier process's. They need five receipts in any case.

## Homes
A gateway that is [cut off](bugs/557-every-gateway-is-cut-off.md) says so before its welcome. The move to a home greeted it as any other, and took that word for the present gateway's. A bidder would have gone to and fro between a stale home and the sibling that works.
It now moves only if the home's first word is a welcome to its own cluster, deployment and party.

## A group's input
The client looked for a group's first auction among those that the request named. It now fetches the listing up to the auction in question. No later auction can be the first, so it need not wait for a round's postings.

## `bidder post`
It took the round from the clock, which is the mistake of finding 41. It now takes `--round`, or the round after the one that `auctions` last showed. `bidder postings` reserved a range only to read, which contested the bids of the party's agent. It now only takes sheets back.

## Tests
`posting_versions`, `intake_shard`, `groups` and `homes` in `client`.
