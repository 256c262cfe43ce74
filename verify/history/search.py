"""Searches files, raw disks, processes' memory and the network for known secrets."""
import os
import re
import socket
import threading
from collections import Counter
from contextlib import suppress
from pathlib import Path

from signatures import varint

CHUNK_BYTES = 1 << 24
OVERLAP_BYTES = 128
SEED_BYTES = 32
ETH_P_ALL, SO_RCVBUFFORCE = 3, 33
# The bits in which the prices of one kind may differ.
FREE_BITS = 7


def forms_of_price(price):
    """What every 64-bit price that shares all but its free bits with this one has, in each encoding that we know of."""
    forms = {"varint": varint(price)[1:], "decimal": str(price)[:15].encode()}
    for shift in range(8):
        forms[f"little-endian at bit {shift}"] = (price << shift).to_bytes(9, "little")[2:8]
    forms["big-endian"] = price.to_bytes(8, "big")[:7]
    for name in "varint", "big-endian", "little-endian at bit 0":
        forms[f"{name} in hex"] = forms[name].hex().encode()
    forms["a list of bytes"] = str(list(forms["little-endian at bit 0"]))[1:-1].encode()
    return forms


def seeds_among(vaults):
    """A seed is held by just five operators, and looks random. So is a stretch that is a byte off, which does no harm."""
    windows = Counter()
    for vault in vaults:
        windows.update({vault[at : at + SEED_BYTES] for at in range(len(vault))})
    seeds = {}
    for vault in vaults:
        at = 0
        while at + SEED_BYTES <= len(vault):
            window = vault[at : at + SEED_BYTES]
            is_seed = windows[window] == 5 and len(set(window)) > 24 and window.count(0) < 3
            if is_seed:
                seeds[f"a seed, {len(seeds)}"] = window[8:24]
            at += SEED_BYTES if is_seed else 1
    return {name: part for part, name in {part: name for name, part in seeds.items()}.items()}


def read_spans(descriptor, spans):
    for start, end in spans:
        for at in range(start, end, CHUNK_BYTES):
            with suppress(OSError, OverflowError):
                yield os.pread(descriptor, min(CHUNK_BYTES + OVERLAP_BYTES, end - at), at)


def read_file(path):
    """All but its holes."""
    with open(path, "rb") as file:
        end = 0
        with suppress(OSError):
            while True:
                start = os.lseek(file.fileno(), end, os.SEEK_DATA)
                end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
                yield from read_spans(file.fileno(), [(start, end)])


def files_under(folder):
    """A running node may remove a journal's folder at any moment, and `rglob` fails on that."""

    def unless_gone(error):
        if not isinstance(error, FileNotFoundError):
            raise error

    for parent, _, names in os.walk(folder, onerror=unless_gone):
        yield from (Path(parent) / name for name in names)


def read_files(paths):
    for path in paths:
        with suppress(FileNotFoundError):
            if path.is_file():
                yield from read_file(path)


def read_memory(process):
    with open(f"/proc/{process.pid}/maps") as maps, open(f"/proc/{process.pid}/mem", "rb") as memory:
        found = re.findall(r"^(\w+)-(\w+) rw", maps.read(), re.MULTILINE)
        yield from read_spans(memory.fileno(), [(int(start, 16), int(end, 16)) for start, end in found])


def find(forms, chunks):
    """The names of the forms that occur, and how many bytes were searched."""
    found, size = set(), 0
    for chunk in chunks:
        chunk = chunk.replace(bytes(4096), b"\0")
        size += len(chunk)
        found.update(name for name, form in forms.items() if form in chunk)
    return found, size


class Capture:
    """Writes all packets on loopback to a file, as far as it keeps up."""

    def __init__(self, path):
        self.path = path
        self.is_over = threading.Event()
        self.thread = threading.Thread(target=self.run)

    def run(self):
        with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)) as tap, open(self.path, "wb") as file:
            tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
            tap.settimeout(0.2)
            while not self.is_over.is_set():
                with suppress(TimeoutError):
                    packet, (_, _, direction, *_) = tap.recvfrom(1 << 17)
                    if direction != socket.PACKET_OUTGOING:
                        file.write(packet)

    def __enter__(self):
        self.thread.start()

    def __exit__(self, *_):
        self.is_over.set()
        self.thread.join()
