"""All that the parties of a storm sent and were told, and what befell the machines. The checks read nothing else."""

import json
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

Line = dict[str, Any]
# Each kind of line, in the order in which they were written.
Lines = defaultdict[str, list[Line]]


class Logbook:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w", buffering=1)
        self.lock = threading.Lock()

    def note(self, event: str, **fields: object) -> None:
        with self.lock:
            print(json.dumps({"at": time.time(), "event": event, **fields}), file=self.file)


def read(path: Path) -> Lines:
    lines: Lines = defaultdict(list)
    for line in map(json.loads, path.read_text().splitlines()):
        lines[line["event"]].append(line)
    return lines
