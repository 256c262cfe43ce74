"""One table of where the time goes, with a column for each round. `phases.py` has each round's details."""
import itertools
import math
import statistics
from collections.abc import Iterable, Iterator, Sequence

from departures import TIMELY_LEAD_S, lead_s, left_in_time, rows_in
from phases import CORE_SHARES, RUSH_S, STEPS, Limit, Round, Use, quantile_s, rank, table

Rows = Iterator[tuple[str, str]]

NEAR_CLOSE_S = 30
MAIN_STEPS = ("our seal is held", "agreed", "computed", "answered")


def seconds(values: Iterable[float]) -> str:
    return ", ".join(f"{value:.2f}" for value in values)


def percent(parts: Iterable[float]) -> str:
    return ", ".join(f"{100 * max(part, 0):.0f}" for part in parts) + "%"


def against_the_limit(played: Round) -> Rows:
    limit = Limit.of(played)
    took = played.player_times()[-1][0]
    yield "**from the close to the last party, s**", f"**{took:.2f}**"
    yield "the limit, s, and the multiple of it", f"{limit.least_s:.2f}; {took / limit.least_s:.1f}"
    yield "a usual worker's exchanges, MB and CPU-s", f"{limit.exchanges}, {limit.sent_bytes / 1e6:.0f}, {limit.cpu_s:.1f}"
    yield "the least time for each, s", seconds(limit.parts_s)


def steps(played: Round) -> Rows:
    named = [(f"a worker {STEPS[step]}", played.times(step)) for step in MAIN_STEPS]
    for words, times in [*named, ("a machine's parties all had results", played.player_times())]:
        yield f"{words}: half, 90%, last", seconds(rank(times, part)[0] for part in (0.5, 0.9, 1)) if times else ""


def requests(played: Round) -> Rows:
    for key, words in {"close_to_party": "a party's results", "receipt": "a bid's receipts"}.items():
        waits = [player.figures[key] for player in played.players]
        yield f"{words}: typical, slowest 1%", seconds(quantile_s(waits, part) for part in (0.5, 0.99))
    if slow := played.slow_leads():
        spans = itertools.pairwise([math.inf, NEAR_CLOSE_S, RUSH_S, -math.inf])
        counts = (sum(count for lead, count in slow.items() if earliest > lead >= latest) for earliest, latest in spans)
        words = f"bids whose receipts took over 0.5 s, due early, in the last {NEAR_CLOSE_S} s, in the last {RUSH_S} s"
        yield words, "; ".join(f"{count:,}" for count in counts)
    yield "from due to leaving its client: a typical sheet, the slowest 1%", seconds(map(played.departure_s, (0.5, 0.99)))
    yield "the players", "**fell behind**" if played.fell_behind() else "kept up"
    unsaved = played.unsaved()
    due_in_time = [sheet for sheet in unsaved if (lead_s(sheet, "due") or 0) >= TIMELY_LEAD_S]
    words = f"bids unsaved; of those, due {TIMELY_LEAD_S} s or more before the close; had left by then"
    yield words, "; ".join(f"{rows_in(sheets):,}" for sheets in (unsaved, due_in_time, filter(left_in_time, unsaved)))
    yield "the close moved by, s", f"{played.moved_s():.1f}"


def shares(played: Round) -> Rows:
    machines = [worker.machine for worker in played.finishers()]
    for name, (start, end) in played.spans().items():
        use = Use.of(machines, played, start, end)
        yield f"{name}: {', '.join(CORE_SHARES)}; line, disk", f"{percent(use.cores)}; {percent([use.line, use.disk])}"


def tail(played: Round) -> Rows:
    """A shard's time is that of its last stream. Its pace is set by the worker that waited least for the others."""
    shards = sorted(played.shards(), key=lambda shard: shard.ended)
    mean_bids = statistics.mean(shard.work["bids"] for shard in shards)
    for name, shard in {"the first": shards[0], "a usual": rank(shards, 0.5), "the last": shards[-1]}.items():
        yield f"{name} shard, s: computing, hops, waiting longer for peers, for triples", seconds(shard.waits_s)
        about = f"{shard.work['bids'] / mean_bids:.2f}, {shard.work['exchanges']}, {percent([shard.pacers('stolen_s')])}"
        yield f"{name} shard: bids against the mean, exchanges, stolen from its slowest machine", about
    last = max(played.players, key=lambda player: player.last_party_s())
    stolen = last.machine.share("stolen_s", shards[-1].ended, played.close + last.last_party_s())
    waits = seconds(quantile_s([last.figures["close_to_party"]], part) for part in (0.5, 0.99))
    yield "the last player: half and 99% of its parties, s; stolen from it", f"{waits}; {percent([stolen])}"


def overview(rounds: Sequence[Round]) -> str:
    parts = (against_the_limit, steps, requests, shares, tail)
    columns = [dict(row for part in parts for row in part(played)) for played in rounds]
    names = dict.fromkeys(name for column in columns for name in column)
    head = ["", *(f"round {played.number}" for played in rounds)]
    return table(head, ([name, *(column.get(name, "") for column in columns)] for name in names))
