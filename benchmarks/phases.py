"""Says where a round's time went, from the workers' logs, the machines' samples and the parties' waits. It prints Markdown."""
import bisect
import math
import statistics
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import departures
from sampling import Sample

Json = dict[str, Any]

RUSH_S = 3
# As in crates/devnet/src/report.rs.
NOTABLE_LAG_S = 0.1
# The limit has these too: five to agree on the bids, and one to the bidder (journal 132 and 134).
HOPS_BESIDES_EXCHANGES = 6
STEPS = {
    "closed": "closed",
    "our seal is held": "sealed",
    "agreed": "agreed on the bids",
    "began to compute": "had all bids in its table",
    "computed": "computed",
    "attested": "had its operator's signature",
    "answered": "answered all its parties",
    "stored": "stored the record",
}
# Packets are sent and received in the kernel, and where a machine's traffic goes through a tunnel, in other programs too.
CORE_SHARES = ("computing", "kernel", "other programs", "waiting for a disk", "stolen", "idle")


@dataclass
class Machine:
    name: str
    processor: str
    cores: float
    samples: list[Sample]
    # How many workers' lines its one interface stands for.
    lines: int = 1

    def used(self, what: str, start: float, end: float) -> float:
        return self.reading(what, end) - self.reading(what, start)

    def reading(self, what: str, at: float) -> float:
        after = min(max(bisect.bisect(self.samples, at, key=lambda sample: sample.at), 1), len(self.samples) - 1)
        earlier, later = self.samples[after - 1 : after + 1]
        part = min(max((at - earlier.at) / (later.at - earlier.at), 0), 1)
        return float(getattr(earlier, what) * (1 - part) + getattr(later, what) * part)

    def share(self, what: str, start: float, end: float) -> float:
        """Of all its cores."""
        return self.used(what, start, end) / self.cores / (end - start)


@dataclass
class Worker:
    """What one worker logged of one round. It may have served several shards."""

    name: str
    machine: Machine
    steps: list[Json]

    def named(self, name: str) -> list[Json]:
        return [step for step in self.steps if step["name"] == name]

    def finished(self, name: str) -> float | None:
        if not self.named("products"):
            # It has taken the shard over since, or has died.
            return None
        times = [step["at"] for step in self.named(name)]
        if name == "attested":
            # The quorum's signatures may come before its own operator's.
            times = times or [step["at"] for step in self.named("published")]
        if name == "answered":
            # A party that asks later is answered later.
            computed = self.finished("computed") or 0
            return min((at for at in times if at >= computed), default=None)
        return max(times, default=None)

    def last_stream(self) -> Json:
        """One that had nothing to do may start, and end, after all the others."""
        return max(self.named("a stream has finished"), key=lambda step: (step["exchanges"] > 0, step["at"]))

    def clearing(self) -> tuple[float, float]:
        return self.named("began to compute")[0]["at"], self.named("computed")[-1]["at"]

    def sent_in_clearing(self) -> int:
        return int(self.named("products")[-1]["sent_bytes"] - self.named("began to compute")[0]["sent_bytes"])


@dataclass
class Player:
    machine: Machine
    # As `Figures` in crates/devnet has them.
    figures: Json

    def last_party_s(self) -> float:
        return quantile_s([self.figures["close_to_party"]], 1)


@dataclass
class Shard:
    """Its workers go in step, so the one that waited least for its peers has set their pace."""

    workers: list[Worker]
    hop_s: float

    @property
    def work(self) -> Json:
        return self.workers[0].named("computed")[-1]

    @property
    def began(self) -> float:
        return statistics.median(worker.clearing()[0] for worker in self.workers)

    @property
    def ended(self) -> float:
        return statistics.median(worker.clearing()[1] for worker in self.workers)

    @property
    def waits_s(self) -> list[float]:
        """Of its last stream: computing, its hops, what it waited for peers beyond those, and what for triples."""
        peers_s, triples_s = (statistics.mean(worker.last_stream()[name] for worker in self.workers) / 1000 for name in ("peers_ms", "triples_ms"))
        hops_s = self.workers[0].last_stream()["exchanges"] * self.hop_s
        return [self.ended - self.began - peers_s - triples_s, hops_s, peers_s - hops_s, triples_s]

    @property
    def pacer(self) -> Worker:
        return min(self.workers, key=lambda worker: sum(step["peers_ms"] for step in worker.named("a stream has finished")))

    def pacers(self, what: str) -> float:
        """A share of that worker's machine, during the clearing."""
        return self.pacer.machine.share(what, self.began, self.ended)


@dataclass
class Round:
    number: int
    close: float
    workers: list[Worker]
    players: list[Player]
    hop_s: float
    line_bytes_a_second: float

    def finishers(self) -> list[Worker]:
        return [worker for worker in self.workers if worker.named("products")]

    def times(self, step: str) -> list[tuple[float, str]]:
        """When each worker took a step, from the close, earliest first."""
        return sorted((at - self.close, worker.name) for worker in self.workers if (at := worker.finished(step)))

    def player_times(self) -> list[tuple[float, str]]:
        return sorted((player.last_party_s(), player.machine.name) for player in self.players)

    def shards(self) -> list[Shard]:
        by_shard: dict[int, list[Worker]] = {}
        for worker in self.finishers():
            by_shard.setdefault(worker.named("computed")[-1]["shard"], []).append(worker)
        return [Shard(workers, self.hop_s) for workers in by_shard.values()]

    def spans(self) -> dict[str, tuple[float, float]]:
        """From the close. Each ends when 90% had taken its step."""
        agreed, computed, heard = (rank(times, 0.9)[0] for times in (self.times("agreed"), self.times("computed"), self.player_times()))
        spans = {"rush": (-float(RUSH_S), 0.0), "agreeing": (0.0, agreed), "clearing": (agreed, computed), "delivery": (computed, heard)}
        return {name: (start, end) for name, (start, end) in spans.items() if end > start}

    def slow_leads(self) -> Counter[float]:
        """How many bids that were slow to get their receipts were due so many seconds before the close."""
        leads: Counter[float] = Counter()
        for player in self.players:
            leads.update({int(micros) / 1e6: count for micros, count in player.figures.get("slow_lead", {}).items()})
        return leads

    def unsaved(self) -> list[departures.Sheet]:
        return [sheet for player in self.players for sheet in player.figures["unsaved"]]

    def departure_s(self, part: float) -> float:
        """From when a sheet was due until it left its client."""
        return quantile_s([player.figures["departure"] for player in self.players], part)

    def fell_behind(self) -> bool:
        lag_s = quantile_s([player.figures["lag"] for player in self.players], 0.99)
        return lag_s > NOTABLE_LAG_S or departures.fell_behind(self.unsaved(), self.departure_s(0.99))

    def moved_s(self) -> float:
        return float(max(player.figures["close_moved_us"] for player in self.players) / 1e6)


@dataclass
class Limit:
    """The least time for the work that a round did, if its exchanges, its sending and its computing overlapped perfectly."""

    exchanges: int
    sent_bytes: float
    cpu_s: float
    # What each of those three takes.
    parts_s: list[float]
    least_s: float

    @staticmethod
    def of(played: Round) -> "Limit":
        workers = played.finishers()
        exchanges = statistics.median_low(worker.named("computed")[-1]["exchanges"] for worker in workers)
        sent = statistics.mean(worker.sent_in_clearing() for worker in workers)
        cpu_s = statistics.mean(worker.machine.used("own_cpu_s", *worker.clearing()) for worker in workers)
        parts = [exchanges * played.hop_s, sent / played.line_bytes_a_second, cpu_s / workers[0].machine.cores]
        return Limit(exchanges, sent, cpu_s, parts, HOPS_BESIDES_EXCHANGES * played.hop_s + max(parts))


@dataclass
class Use:
    """What some machines used in a span, on average, as shares of what they have."""

    # In the order of CORE_SHARES.
    cores: list[float]
    line: float
    disk: float
    lost_packets_a_second: float

    @staticmethod
    def of(machines: list[Machine], played: Round, start: float, end: float) -> "Use":
        def mean(what: str) -> float:
            return statistics.mean(machine.used(what, played.close + start, played.close + end) for machine in machines) / (end - start)

        counters = ("own_cpu_s", "own_kernel_s", "machine_cpu_s", "disk_wait_s", "stolen_s")
        own, kernel, whole, disk, stolen = (mean(what) / machines[0].cores for what in counters)
        cores = [own - kernel, kernel, whole - own, disk, stolen, 1 - whole - disk - stolen]
        return Use(cores, mean("sent_bytes") / machines[0].lines / played.line_bytes_a_second, mean("disk_busy_s"), mean("lost_packets"))


def rank(values: Sequence[Any], part: float) -> Any:
    return values[max(math.ceil(part * len(values)), 1) - 1]


def quantile_s(histograms: Iterable[dict[str, int]], part: float) -> float:
    counts: Counter[int] = Counter()
    for histogram in histograms:
        counts.update({int(micros): count for micros, count in histogram.items()})
    left = max(math.ceil(part * counts.total()), 1)
    for micros in sorted(counts):
        left -= counts[micros]
        if left <= 0:
            return micros / 1e6
    return math.nan


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    def cell(value: object) -> str:
        return f"{value:.2f}" if isinstance(value, float) else f"{value:,}" if isinstance(value, int) else str(value)

    return "\n".join("| " + " | ".join(map(cell, row)) + " |" for row in [head, ["---"] * len(head), *rows])


def phases(played: Round) -> str:
    named = [(f"a worker {words}", played.times(step)) for step, words in STEPS.items()]
    named.insert(-1, ("**a machine's parties all had results**", played.player_times()))
    rows = [[words, rank(times, 0.5)[0], rank(times, 0.9)[0], *times[-1]] for words, times in named if times]
    return table(["seconds after the close", "half", "90%", "last", "which"], rows)


def requests(played: Round) -> str:
    kinds = {"receipt": "five receipts, for each bid", "close_to_party": "results, for each party", "lag": "a player's wait for a thread"}
    rows = [[words, *(quantile_s([player.figures[key] for player in played.players], part) for part in (0.5, 0.99, 1))] for key, words in kinds.items()]
    return table(["seconds", "typical", "slowest 1%", "slowest"], rows)


def shares(played: Round) -> str:
    groups = {"workers": [worker.machine for worker in played.finishers()], "players": [player.machine for player in played.players]}

    def row(use: Use) -> list[object]:
        return [*(f"{max(part, 0):.0%}" for part in [*use.cores, use.line, use.disk]), round(use.lost_packets_a_second)]

    rows = [
        [f"{who}: {name}", end - start, *row(Use.of(machines, played, start, end))]
        for who, machines in groups.items()
        for name, (start, end) in played.spans().items()
    ]
    return table(["", "seconds", *CORE_SHARES, "line: sending", "disk: busy", "packets lost a second"], rows)


def shards(played: Round) -> str:
    def row(shard: Shard) -> list[object]:
        sent_mb = round(max(worker.sent_in_clearing() for worker in shard.workers) / 1e6)
        busy, stolen = (shard.pacers(what) for what in ("machine_cpu_s", "stolen_s"))
        about = f"{shard.pacer.name}: began {shard.pacer.clearing()[0] - played.close:.2f}, {busy:.0%} busy, {stolen:.0%} stolen"
        made_late = round(shard.workers[0].named("products")[-1]["made_late"] / 1e6)
        work = shard.work
        return [work["shard"], shard.ended - played.close, work["bids"], work["exchanges"], sent_mb, made_late, *shard.waits_s, about]

    head = ["shard", "computed", "bids", "exchanges", "MB", "million triples made late", "its last stream: computing", "hops", "more for peers", "for triples"]
    return table([*head, "who set the pace"], map(row, sorted(played.shards(), key=lambda shard: shard.ended)))


def last_players(played: Round) -> str:
    start = played.close + played.times("computed")[-1][0]

    def row(player: Player) -> list[object]:
        end = played.close + player.last_party_s()
        waits = [quantile_s([player.figures["close_to_party"]], part) for part in (0, 0.5, 1)]
        used = [player.machine.used(what, start, end) for what in ("own_cpu_s", "stolen_s")]
        return [player.machine.name, *waits, *used, quantile_s([player.figures["lag"]], 1)]

    ordered = sorted(played.players, key=Player.last_party_s)
    chosen = {player.machine.name: player for player in [ordered[0], rank(ordered, 0.5), *ordered[-2:]]}
    head = ["the first, a usual and the last players", "first party", "half", "last", "CPU-s since the last shard", "stolen, s", "longest wait for a thread"]
    return table(head, map(row, chosen.values()))


def describe(played: Round) -> Iterator[str]:
    sent, saved = (sum(player.figures[key] for player in played.players) for key in ("bids_sent", "bids_saved"))
    yield f"### Round {played.number}: {saved:,} of {sent:,} bids saved"
    if unsaved := played.unsaved():
        yield departures.summary(unsaved)
    if played.fell_behind():
        yield f"**{departures.FELL_BEHIND}**"
    for part in (phases, requests, shares, shards, last_players):
        yield part(played)
