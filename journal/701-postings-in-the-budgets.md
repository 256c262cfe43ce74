# Postings in the budgets

**The problem.** Postings and the shuffle were built beside the mends that priced disk, time, keys of state and outputs to senders. The two merged cleanly, and reading them against each other showed these holes.

| hole | mend | what else we considered |
| --- | --- | --- |
| Without groups, a poster that sent each operator other sheets had seven quotas listed | Overdrawing covers all postings, and an auction is priced twice | To cut the list at the capacity lets one party displace another's saved posting |
| A cheater's vote on postings could be of any length, for free | It is void beyond the pages that the shard's posters can fill | See below |
| Posted keys of state had their own register, outside the cap | One register, with room kept for 16 keys a posting | See below |
| A round counted only its listed auctions | `Load` adds the quotas of postings, and divides by the clearing shards | |
| With groups, the budget was held against the capacity in auctions | It is held against the load, at each admission and listing | The old check would have refused all admissions after a move to a slower network |
| An intake shard holds its parties' bids for all clearing shards | It may take four capacities, and the disk pays for those | To pay for one for each shard is 32 times as much at 128 shards. A field in `Capacity` is one more number to explain |
| `Succeed` fell under a wildcard, and skipped the check of room | No match on a `Change` there has a wildcard | |
| Pages were sent to all peers at each submission | They are repeated as slowly as party seals, but share a block | One page to a block makes a round wait a view for each 64 KiB |

**A wrong first bound.** We first allowed a vote seven quotas of each party. But restarts can multiply what an agreed set holds, and an honest vote that is void is never proposed, so the round would have stopped for good.
Workers now cut an overdrawn party's list to two quotas and one, which makes the bound true for any set.

**Keys.** To keep room by the open rounds' quotas would refuse `admit` for two rounds after it has lowered the defaults. To judge postings by the latest quota would drop the saved postings of a revoked party.
So room is kept by the latest quotas, and a posting beyond those gets only room that is spare.

## Default quotas

These are the postings of each of Tidewater's 600 shippers, with 40 carriers, one shard and 8 GiB. The busiest shipper has 139 loads, and should be able to change each once.

| step | `lane` | `capacity` | `capacity`, 60 s at 60 ms |
| --- | --- | --- | --- |
| Auctions priced twice, and posters share half | 191 | 199 | 5 |
| Three quarters, within the outputs to senders, and cut after the bids | 286 | 75 | 75 |

The first row failed the test for Tidewater. Its 5 came from cutting postings by the same factor as bids, although the bids took the time. Now bids are cut first, and postings get what is left.
`capacity` has an output to every sender, so 199 would have refused a market with 55 carriers. Its busiest shippers need `admin limit --postings`. `freight` gives 199.

## What it costs

- A rule with postings has room for half as many auctions: 392,137 for `lane`.
- On disk a bid of `lane` is priced at 18 KB with one shard and 52 KB with four. It was 6 KB by the old documents. For `market`, 2 TiB paid for 100 million bids and now pays for 65 million.
- `admin admit` took 21 s to find the quotas of `freight` for 60 s at 60 ms, in a test build on a busy machine. It now keeps its forecasts, and we did not measure again.
