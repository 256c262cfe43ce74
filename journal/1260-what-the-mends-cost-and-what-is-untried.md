# What the mends since 8ac24a05 cost, and what is untried

## Cost

`benchmarks/run.py --once --cases 60ms-lying` ran in turn on 8ac24a05 and bd1bc9f5, on a quiet VM with 32 cores of an AMD EPYC. Every bid was saved.

| | 8ac24a05 | bd1bc9f5 |
| --- | --- | --- |
| results, ms | 1,225, 1,195, 1,229 | 1,222, 1,245, 1,227 |
| receipts, ms | 351, 350, 353 | 351, 349, 352 |
| processor time, s | 112, 108, 113 | 115, 111, 115 |

The sync before each final block does not show on that machine's disk. Region was to follow in each run, but the limit of 200 s that we had set cut all six off. So its cost is not measured.

## Independent tests

| of | finds |
| --- | --- |
| 8ac24a05: the clients | 1610 to 1622, and 1630 |
| 8ac24a05: the operator's tools | 1611, 1623 to 1629, and 1634 to 1636 |
| 8ac24a05: nine records of requests against the promises, with cheaters and lossy links | 1631 to 1633. No saved bid was lost, and no result was wrong |
| the mends of accounts, with two rolling upgrades under load | 1701 to 1707 |
| those of the language, files, spares and cold stores | 1711 to 1718 |
| those of refounding and awards | 1721 to 1727 |
| those of loads and standing bids | 1731 to 1737 |

## Mends that no independent test has run

1301, 1302, 1307, 1312 to 1314, 1330, 1334, 1373, 1379, 1408, 1425, 1433, 1464 to 1466, 1610, 1622, 1627, 1628, 1631, 1632, the phone's, and all from 1701 on.

## Leads

- The secrecy of masks through a refounding, a change of roster and a removed device. Equivocating and overdrawing bidders on real processes. Every promise about time.
- A file of unsold loads that is sent twice with `repost=true`, across a close, may be awarded twice.
- `succeed` may renumber a bare `carrier-5`, and not its owner's `shipper-5`.
- `bidder post` once went to a retired version after its folder's agent had accepted the successor.
- `read_missed_rounds` ends the agent on any error.
- A posting with terms that waits 20 s in an outage gets 503, and is not sent when the close moves.
- A worker that lacks only an old record makes `status` say that rounds are stopped.
- A survivor with a damaged snapshot and a cold log may report a short log in silence.
- Rules with stages under an operator's procedures, stores that fill, and a new folder after thousands of rounds.
- Late or unsaved sheets in [1110](1110-the-promises-with-spares-shards-and-devices.md), [1210](1210-the-last-check-of-the-promises.md) and [1230](1230-a-thousand-nodes.md) are still unexplained.
