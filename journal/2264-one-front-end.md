# The commands call the agent, running or not

`bidder` had its own sending, its own checks of a round and of a file, and its own reader of results. Each mend was made twice, and the two still differed. It also refused to run while an agent had the folder, so a carrier with standing bids could not use it at all.

Now each command is a few requests to the agent's routes: over the socket if an agent runs, and otherwise to an agent inside the command, which places no standing bid.

## What the routes lacked

| need | options | chosen |
| --- | --- | --- |
| Which round is open, just after `admin close` | `/v1/status` never waits, and a running agent may be a moment behind | `GET /v1/rounds/open`, which asks the operators |
| Whether `listed.toml` and `unprinted.toml` still apply | Their check hashes the genesis, which a command no longer sees. Convert the files, keep them in the agent, or have the agent give the same hash | The agent gives it, as a round's `key`. Stored notes stay valid |
| `auctions --only` | Changing what the party follows would change its standing bids | `?only=`, for one request |
| 64-bit outputs as numbers | The API quotes them for JavaScript. Unquoting needs every schema | The header `Prefer: exact-integers` |
| `accept HASH` | The agent works the offer out in the background, so a new process would race it | A hash is looked up in the calendar |
| `audit` | A route would put the auditor into every phone | No route. It signs nothing, and uses a client of its own |

A command repeats a request that got 503 until its patience is over. It does not repeat a change through a running agent, where that could overtake a later one.

## A wrong guess

The first `results` of a folder used to begin at the client's mark of what it had read. The agent inside any command now moves that mark. I took "the first stage with results for the party" for a fair substitute.
It made a shipper that had only posted wait for the next close, and two tests hung. It now also stops at the first round in which the folder has sent something.

## What it costs

Medians of five to seven alternating runs, on a test build and a machine with a load near 100, so the processor time says more than the wait. The round has 5,000 auctions.

| ms of wall clock (worst) / of the command's processor time | before | without an agent | beside an agent |
| --- | --- | --- | --- |
| one bid | 165 (257) / 79 | 196 (367) / 95 | 37 (70) / 9 |
| `auctions` | 192 (256) / 95 | 341 (556) / 144 | 64 (87) / 36 |
| `upload` of 5,000 | 307 (338) / 128 | 320 (507) / 154 | 63 (74) / 8 |

Alone, a command also opens the store and describes the rule, and a listing passes through JSON twice. That was not profiled.

The code did not shrink, where 700 lines were predicted. `commands/bidder` went from 1,338 lines to 1,375, of which 99 came from `home.rs`, and the agent gained 232 for the new routes.
The second copy of each check is gone, but reading answers and printing them takes as much room.
