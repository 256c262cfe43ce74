#!/usr/bin/env python3
"""Plays a case on eight network namespaces of this machine, with real sockets on links that lose packets.

Each namespace has one TUN device, and `bulkhead-lab relay` carries the packets between them. The steps are those of
machines.sh. It needs Linux with user namespaces, iproute2 and util-linux, and changes nothing outside its namespaces.
"""
import argparse
import fcntl
import json
import os
import shlex
import statistics
import struct
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import idle
import measure

ROOT = Path(__file__).resolve().parent.parent
OPERATORS = 7
# These are set aside for benchmarks (RFC 2544). The last is the bidders'.
ADDRESSES = [f"198.18.0.{number + 1}" for number in range(OPERATORS + 1)]
BIDDERS_MBIT = 10_000
INSIDE = "BULKHEAD_IN_NAMESPACES"
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


@dataclass(frozen=True)
class Network:
    loss_percent: float = 0
    mbit: int = 1_000
    rtt_ms: int = 60
    blocks_udp: bool = False

    @property
    def margin_ms(self):
        """A run counts only if every bid that was due so long before the close is saved."""
        return 1_000 if self.loss_percent > 0 or self.mbit < 1_000 else 250


CASES = {
    "no-loss": Network(),
    "loss-0.1": Network(loss_percent=0.1),
    "loss-1": Network(loss_percent=1),
    "100-mbit": Network(mbit=100),
    "udp-blocked": Network(loss_percent=0.1, blocks_udp=True),
}


class Machine:
    """A network namespace with one device. It lasts as long as a process that does nothing."""

    def __init__(self, number, congestion):
        self.address = ADDRESSES[number]
        self.device = f"tun{number}"
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        self.holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder.stdout.readline()

        self.tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.tun, TUNSETIFF, struct.pack("16sH22x", self.device.encode(), IFF_TUN_WITHOUT_HEADER))
        # The device's own queue is long, so that packets are dropped where the relay counts them.
        move = f"ip link set {self.device} mtu 1500 txqueuelen 10000 netns {self.holder.pid}"
        subprocess.run(move.split(), check=True)
        self.run("ip", "link", "set", "lo", "up")
        self.run("ip", "address", "add", f"{self.address}/24", "dev", self.device)
        self.run("ip", "link", "set", self.device, "up")
        setting = f"echo {shlex.quote(congestion)} >/proc/sys/net/ipv4/tcp_congestion_control"
        if self.run("sh", "-c", setting, check=False, stderr=subprocess.DEVNULL).returncode != 0:
            allowed = Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control").read_text().strip()
            sys.exit(f"This host does not let a namespace default to {congestion}. --congestion may be one of: {allowed}")

    def run(self, *command, check=True, **options):
        return subprocess.run(["nsenter", f"--net=/proc/{self.holder.pid}/ns/net", *command], check=check, **options)


def start_relay(lab, machines, network):
    command = [lab, "relay", f"--rtt-ms={network.rtt_ms}", f"--loss-percent={network.loss_percent}"]
    if network.blocks_udp:
        command.append("--block-udp")
    for number, machine in enumerate(machines):
        command.append(f"{machine.tun},{machine.address},{network.mbit if number < OPERATORS else BIDDERS_MBIT}")
    devices = [machine.tun for machine in machines]
    return subprocess.Popen(command, pass_fds=devices, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def describe_traffic(relay):
    lines, _ = relay.communicate()
    machines = [json.loads(line) for line in lines.splitlines()]
    if not machines:
        return "the relay failed"
    busiest = max(machines[:OPERATORS], key=lambda counts: counts["bytes"])
    packets = max(1, sum(counts["packets"] for counts in machines))
    shares = []
    for fate in ["lost", "overflowed", "blocked", "late"]:
        shares.append(f"{100 * sum(counts[fate] for counts in machines) / packets:.2f}% {fate}")
    return (
        f"the busiest operator sent {busiest['bytes'] / 1e6:.0f} MB, {busiest['udp_bytes'] / 1e6:.0f} of them by UDP; "
        f"of {packets} packets, {', '.join(shares)}"
    )


def describe_cpu(run, controls, workers):
    """A round costs what is used from the last result of the round before it to its own last result."""
    rounds = json.loads((run / "report.json").read_text())["rounds"]
    closes_us = {event["round"]: event["close_us"] for event in measure.events(run, "closes")}
    ends_s = [closes_us[number] / 1e6 + figures["close_to_result_ms"]["max"] / 1e3 for number, figures in enumerate(rounds)]
    totals_s = []
    for number, (start_s, end_s) in enumerate(zip(ends_s, ends_s[1:]), start=1):
        control_s, worker_s = (meter.cpu_s_by(end_s) - meter.cpu_s_by(start_s) for meter in (controls, workers))
        totals_s.append(control_s + worker_s)
        yield f"round {number}: cpu_s={totals_s[-1]:.1f} control_s={control_s:.1f} worker_s={worker_s:.1f} in {end_s - start_s:.0f} s"
    if totals_s:
        yield f"after the first round: mean cpu_s={statistics.mean(totals_s):.1f}, worst {max(totals_s):.1f}"


def play(arguments, site):
    network = CASES[arguments.case]
    os.environ["SITE"] = str(site)
    os.environ["BINARIES"] = str(arguments.binaries.resolve())
    os.environ["EXAMPLES"] = str(arguments.examples.resolve())
    os.environ["RTT_MS"] = str(network.rtt_ms)
    os.environ["MBIT"] = str(network.mbit)
    os.environ["MARGIN_MS"] = str(network.margin_ms)
    machines = [Machine(number, arguments.congestion) for number in range(OPERATORS + 1)]
    relay = start_relay(arguments.lab, machines, network)

    script = ROOT / "benchmarks" / "machines.sh"
    subprocess.run([script, "prepare", *ADDRESSES[:OPERATORS]], check=True)
    traffic = ["--rounds", str(arguments.rounds), *arguments.traffic.split()]
    subprocess.run([script, "workload", "bids", arguments.rule, *traffic], check=True)
    for number in range(OPERATORS):
        machines[number].run(script, "start", str(number), arguments.fault)
    print(f"{arguments.rule}, {arguments.case}, {arguments.fault}; TCP's default is {arguments.congestion}", flush=True)
    disks = site / "disks"
    with idle.Meter(disks, ["control"]) as controls, idle.Meter(disks, ["worker"]) as workers:
        played = machines[OPERATORS].run(script, "play", "bids", f"--patience={arguments.patience}", check=False)
    if (disks / "run" / "report.json").exists():
        print(*describe_cpu(disks / "run", controls, workers), sep="\n")
    for number in range(OPERATORS):
        cost = machines[number].run(script, "stop", str(number), stdout=subprocess.PIPE, text=True).stdout
        print(f"operator-{number}: {'; '.join(cost.splitlines()) or 'dead'}")
    print(describe_traffic(relay))
    return played.returncode


def main():
    release = ROOT / "target" / "release"
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--rule", default="lane", help="an example that the oracle knows")
    parser.add_argument("--fault", default="dead", choices=["healthy", "dead", "slow", "lying", "stalled"], help="of two operators")
    parser.add_argument("--rounds", type=int, default=4, help="of 60 s each")
    parser.add_argument("--traffic", default="", help="arguments of generate.py, as in --traffic='--auctions 200'")
    parser.add_argument("--congestion", default="cubic", help="TCP's default in each namespace")
    parser.add_argument("--patience", type=int, default=600, help="seconds after which a round is given up")
    parser.add_argument("--binaries", type=Path, default=release, help="the folder of the build to measure, of any commit")
    parser.add_argument("--examples", type=Path, default=ROOT / "examples", help="that commit's examples")
    parser.add_argument("--lab", type=Path, default=release / "bulkhead-lab", help="a build that has `relay`")
    parser.add_argument("--keep", type=Path, help="a folder in which to leave the logs and disks")
    arguments = parser.parse_args()

    if INSIDE not in os.environ:
        # With process numbers of their own, all of the nodes end when this script does, however it ends.
        unshare = "unshare --user --map-root-user --net --pid --kill-child --mount-proc".split()
        with tempfile.TemporaryDirectory() as scratch:
            site = str(arguments.keep.resolve()) if arguments.keep else scratch
            inside = subprocess.run([*unshare, sys.executable, "-B", *sys.argv], env=os.environ | {INSIDE: site})
        sys.exit(inside.returncode)
    sys.exit(play(arguments, Path(os.environ[INSIDE])))


if __name__ == "__main__":
    main()
