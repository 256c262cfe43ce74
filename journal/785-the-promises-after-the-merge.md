# The promises after the merge

## The problem

Postings, the shuffle, groups and proofs were merged onto 260 mends, and a window got one close. What merges cleanly can still be wrong. So an independent check, by a model that wrote none of that code,
listed what the documents now promise, and held recorded runs against it. [RESULTS.md](../verify/history/RESULTS.md) has every run and every row. All used release binaries of `811d8d31`.

Sixteen promises had no row, and are now P84 to P99. The checker had three gaps:

| gap | how we knew | what closes it |
| --- | --- | --- |
| Nothing compared the closes that different parties were told | The rules took the latest close that anybody was told. Rivals 17 s apart would have passed | `all_have_one_close`. It also finds a sheet that counts although it was sent after another was refused as late, which needs no party's word on a close |
| No proof was made at full size | `run` keeps its parties' keys in memory, and `agents.py` has ten parties | `tidewater.py` |
| No history had an agent beside a cheater, a standing bid, or faults that nobody had chosen | The list of what the runs cannot show | `agents.py --cheat`, `standing.py` and `chance.py` |

## Options for proofs at full size

| | for | against |
| --- | --- | --- |
| Admit one more carrier beside `run --cluster` | Little code | `run` fails if the agreed set has a sheet that it did not send |
| Prove an award of a small later round | Little code | It is not an award of the round in question |
| Give every party a folder, and use only the commands | It is what users do, and shares no code with `run`. Named requests, quotas and files' dialects fit in | It has no rush, since rounds are closed by hand |

We built the third, and kept `run` for the rush. The script works out each auction's number from the documents' rule, and not from what posters are told. A round takes 67 to 90 s on a busy machine.

## What we found

Nothing saved was lost, no result was wrong, and no honest party was named, in any run that was checked.

**A posting with terms was refused just after each close.** `standing.py` posted as soon as its agent showed a new round, and 35 of 39 postings got 409, "has not opened". The agent's status goes by the clock, and that check went by the log.
Nothing was sent, so nothing was lost. `207b737a` waits for the round. Our first version ignored the answers, and only saw 3 wins under a cap of 7. We guessed that a request hung for 20 s, and recording the answers showed otherwise. The script now
sends a refused posting again.

**Old witnesses slowed every start, and broke a run.** Seed 78508 gave up after 120 s. Its power cut was dealt, and the lab then did nothing for 59 s. Tests had left 14,800 witnesses in `/dev/shm`, and the lab reads them all once for each
of 35 nodes, as does each node when it starts. One pass took 1 s. The eleven later faults then struck at once. A wipe and a rollback of one operator overlapped, and left two workers with no folder, so they rightly refused to start.
Six rebooted workers of a shard wait for a person, and said so. The same seed passed with an empty `/dev/shm`. We did not check the first run's 196 saved sheets, since its round never closed. The lab can still be made to overlap two faults of one disk.

**A starved machine breaks P22.** We had no quiet machine: the load average was 85 to 320 on 32 cores. To tell slow from lost, we took each refused sheet's time of leaving its client, against the close that bidders were told.

| run at full size | late sheets | left after the close | left 1 s or more before it | the clients' median lag, by round |
| --- | --- | --- | --- | --- |
| Tidewater's round, at its real pace, twice | 0 | | | |
| `posted-kills` | 62,996 | 62,190 | 0 | 2.5 to 11 s |
| `shards-partitioned` | 10,310 | 9,888 | 0 | 5.1 s |
| `five-shards` | 38,271 | 37,008 | **851** | 7.7 to 11 s |
| `five-shards-killed` | 31,278 | 30,154 | **47** | 1.9 to 5.0 s |
| the same again | 32,331 | 31,424 | **201** | 4.8 to 6.8 s |

The schedules play the rush ten times too fast. In `five-shards` a first receipt took 1 to 4 s, and the nodes still heard each other, so no close moved. The delay of 60 ms is added inside the starved clients' process, so we cannot
say where those sheets waited. Every sender was told, and none of those sheets had been saved. But P22 makes no exception for a slow machine, so it stands as broken. `--crowded` leaves that rule out, and we saw it only by looking.

A second `posted-kills` stopped in round 2. Its clients were still sending the bids of round 1, so 469 sheets of postings were late, and `run` gives up on a refused posting. We did not get to `fleet-wipes` at full size.

**A command waits out its patience when operators object.** A bid beyond its quota, or a revoked party's posting, stays `pending` until `--patience` ends, and the reason comes only then. Neither counted. Our first trial took that for a hang, since it
allowed 120 s for each. It also mixed two builds with different circuits.

## Our own mistakes

- `far-backlog` with `--small` clears in 6 s, and a close moves only when results are three windows of 4 s behind. So it reported a close that should have moved, and had not set its scene.
- Our first stand-in for it had windows of 1 s at 200 ms, which is too short to post in. With 2 s and no postings, seven closes moved, and all parties were told the same.

## What this check missed

Reading the code, and a trial of files and the board, broke five rows that these runs did not: P63, P86, P92, P93 and P96. Each needed a case that no script had: an agent that is away for five rounds, a named posting with terms in an outage,
a row that is called off in words, a rule whose recipient finishes a comparison, and a double click.
