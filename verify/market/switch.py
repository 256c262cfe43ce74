"""A network namespace for each operator, all on one switch with the parties. It must run as root, in network and mount namespaces of its own."""

import subprocess
from collections.abc import Iterable
from pathlib import Path

# These are set aside for tests (RFC 2544). The last is the parties' and the administrators'.
ADDRESSES = [f"198.18.0.{number + 1}" for number in range(8)]
PARTIES = 7
NOBODY = "02:00:00:00:00:ff"


def ip(host: int, command: str) -> None:
    inside = [] if host == PARTIES else ["-n", f"operator-{host}"]
    subprocess.run(["ip", *inside, *command.split()], check=True)


def card(host: int) -> str:
    return f"02:00:00:00:00:0{host}"


def device(host: int) -> str:
    return "switch" if host == PARTIES else "line"


def entry(operator: int) -> list[str]:
    """The words that run a command on this operator's machine."""
    return ["nsenter", f"--net=/run/netns/operator-{operator}"]


def build() -> None:
    Path("/run/netns").mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "namespaces", "/run/netns"], check=True)
    ip(PARTIES, f"link add name switch address {card(PARTIES)} type bridge")
    for operator in range(PARTIES):
        ip(PARTIES, f"netns add operator-{operator}")
        ip(PARTIES, f"link add name port-{operator} type veth peer name line address {card(operator)} netns operator-{operator}")
        ip(PARTIES, f"link set port-{operator} master switch up")
        ip(operator, "link set lo up")
    for host, address in enumerate(ADDRESSES):
        ip(host, f"address add {address}/24 dev {device(host)}")
        ip(host, f"link set {device(host)} up")


def cut(links: Iterable[tuple[int, int]]) -> None:
    """What each first host sends to the second vanishes without a sign."""
    for sender, receiver in links:
        ip(sender, f"neighbour replace {ADDRESSES[receiver]} lladdr {NOBODY} dev {device(sender)}")


def mend(links: Iterable[tuple[int, int]]) -> None:
    for sender, receiver in links:
        ip(sender, f"neighbour replace {ADDRESSES[receiver]} lladdr {card(receiver)} dev {device(sender)}")
