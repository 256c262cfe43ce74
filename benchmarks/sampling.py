"""What a machine and some of its processes have used so far, by Linux's own counters, and the steps that a node has logged."""
import json
import os
import re
import resource
import socket
import subprocess
import time
from collections.abc import Collection, Iterable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

SAMPLE_S = 0.1
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
# What a worker must log for `steps_in`.
LOG_FILTER = "info,bulkhead_worker=debug,bulkhead_records=debug"
LOG_LINE = re.compile(r"(\S+)Z +DEBUG \S+ ([a-z ]+) ((?:shard|window)=.*)")


class Sample(NamedTuple):
    """All but the time and the memory only rise. The first three after the time are of our processes or the whole machine, as their names say."""

    at: float
    own_cpu_s: float
    machine_cpu_s: float
    own_mib: int
    stolen_s: float = 0
    sent_bytes: int = 0
    disk_busy_s: float = 0
    lost_packets: int = 0
    # The part of `own_cpu_s` that was spent in the kernel.
    own_kernel_s: float = 0
    # Cores that were idle while something waited for a disk.
    disk_wait_s: float = 0


def read_proc(number: int | None, file: str) -> str:
    try:
        return Path(f"/proc/{number}/{file}").read_text()
    except OSError:
        return ""


def status_of(number: int) -> list[str]:
    """The fields of a process's `stat` after its name, or none if it has ended."""
    return read_proc(number, "stat").rpartition(")")[2].split()


def in_sessions(leaders: Iterable[int | None]) -> list[int]:
    """These processes, and all that they have started."""
    sessions = set(map(str, leaders))
    numbers = (int(name) for name in os.listdir("/proc") if name.isdigit())
    return [number for number in numbers if sessions.intersection(status_of(number)[3:4])]


def threads(process: int) -> list[Path]:
    return list(Path(f"/proc/{process}/task").glob("*"))


def hold_to(process: int, cores: Collection[int]) -> None:
    for thread in threads(process):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


def interface_towards(host: str) -> str:
    route = subprocess.check_output(["ip", "-json", "route", "get", socket.gethostbyname(host)])
    return str(json.loads(route)[0]["dev"])


def processor() -> str:
    about = Path("/proc/cpuinfo").read_text()
    name = re.search(r"model name\s*: (.*)", about)
    return (name[1] if name else "unknown") + (", AVX-512" if "avx512f" in about else "")


def lost_packets() -> int:
    """TCP's resent segments, and the datagrams for which a socket had no room."""
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    counts = {(names[0], name): count for names, values in zip(lines[::2], lines[1::2], strict=True) for name, count in zip(names, values, strict=True)}
    return sum(int(counts[key]) for key in [("Tcp:", "RetransSegs"), ("Udp:", "RcvbufErrors"), ("Udp:", "SndbufErrors")])


class Meter:
    def __init__(self, interface: str) -> None:
        self.sent = Path("/sys/class/net", interface, "statistics/tx_bytes")
        # A process that has ended keeps its last figure.
        self.ticks: dict[int, int] = {}
        self.kernel_ticks: dict[int, int] = {}

    def sample(self, processes: Iterable[int]) -> Sample:
        pages = 0
        for number in processes:
            if fields := status_of(number):
                self.ticks[number] = int(fields[11]) + int(fields[12])
                self.kernel_ticks[number] = int(fields[12])
                pages += int(fields[21])
        user, nice, system, _idle, waiting, hard, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
        disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
        return Sample(
            at=round(time.time(), 3),
            own_cpu_s=sum(self.ticks.values()) / TICKS_A_SECOND,
            machine_cpu_s=(user + nice + system + hard + soft) / TICKS_A_SECOND,
            own_mib=pages * resource.getpagesize() >> 20,
            stolen_s=stolen / TICKS_A_SECOND,
            sent_bytes=int(self.sent.read_text()),
            disk_busy_s=sum(int(disk[12]) for disk in disks if Path("/sys/block", disk[2], "device").exists()) / 1000,
            lost_packets=lost_packets(),
            own_kernel_s=sum(self.kernel_ticks.values()) / TICKS_A_SECOND,
            disk_wait_s=waiting / TICKS_A_SECOND,
        )


def steps_in(log: Iterable[str]) -> list[dict[str, Any]]:
    """Each step of a shard or a window, with its name, its time, its round, and the numbers that were logged with it."""
    steps = []
    for line in log:
        if found := LOG_LINE.match(line):
            fields = dict(word.split("=", 1) for word in found[3].split() if "=" in word)
            _deployment, round_, _stage, *shard = (fields.get("shard") or fields["window"]).split("-")
            numbers = {name: int(value) for name, value in fields.items() if value.isdigit()}
            at = datetime.fromisoformat(f"{found[1]}+00:00").timestamp()
            steps.append({**numbers, "name": found[2], "at": at, "round": int(round_[1:]), "shard": int(shard[0]) if shard else None})
    return steps
