# 972. Groups spread over the shards

## The problem
A rule with groups was cleared as one batch in shard 0, on one core of one worker, however many independent groups its round had.

## Options
| option | why not, or why |
| --- | --- |
| Number the auctions so that k mod W is the group's shard | The listing would have holes, and its numbers are the administrators' |
| Compute anywhere, and have shard 0 publish all | Needs a second shuffle, for results, with a rescue of its own. Shard 0 would still deliver everything |
| Deal groups out as they are first listed, or by their bids | Bids are streamed before the close, so their counts come too late. By first listing, a group's state would move in most rounds |
| A hash of the key | Four regions fall into four different shards in 9% of cases |
| **The sum of the key's bytes, modulo W** | Built. Enums, small numbers and parties fall into the shards in turn, and strings about as a hash would |

Whoever chooses keys can put all groups into one shard. So capacities and quotas stay those of a whole round in every shard: spreading buys time, and no room.

## Traps
- **Overdrawing** counts a party's bids in the whole round, which no clearing shard now sees. Counting in each shard would have made results depend on the number of shards. An empty fragment
  from each sheet to each shard would cost about 40 bytes times sheets times shards. So the intake shard counts, and ends its streams and its rescue's pages with the overdrawn parties.
- **The pads of dormant state** were numbered on from where the shard's own auctions end. With uneven groups, that is the number of an auction in another shard, and one pad would cover two secrets. They now start after the whole listing.
- **A forgotten listing** reads as empty, and a stream cut by it would lack bids. The routing of such a round is `None`, and the stream never ends.
- A bidder cannot tell which shard has an auction whose parameters it lacks. It relies on three operators' word for each shard, as it did for its own auctions, and a proof is asked of all shards.

`freight` as it is shipped is `group per round`, since a carrier's trucks limit all its loads. It spreads once it says `group per origin across posters`, or has a region.

## Figures
`freight` with `group per equipment across posters`, which makes three groups: 1,000 loads and 201,278 bids, 60 ms apart, two operators dead, and closed as soon as all bids were saved.
Real processes on one busy 32-core machine, alternately. Every result was that of `bulkhead eval`.

| shards | close to result | operators' CPU |
| --- | --- | --- |
| 1 | 6.2 s, 6.1 s | 33 s, 29 s |
| 3 | 5.4 s, 5.2 s | 37 s, 32 s |

The gain is small at this size. Spreading divides a round's gates and not its exchanges, which are probably most of this wait. That was not profiled.
