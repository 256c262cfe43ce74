"""What operators spend while the bidders only wait. It reads /proc, so it needs Linux."""
import csv
import threading
import time
from pathlib import Path

# The span that is measured, in seconds before the close. It is as long as the longest of a bidder's timers.
SPAN_S = (104, 40)
PARTS = ("control", "worker")


def postpone_bids(workload, window_ms):
    """Squeezes all bids into a tenth of the window, shortly before the close."""
    for path in workload.glob("*.csv"):
        if path.name == "auctions.csv":
            continue
        with path.open() as file:
            rows = list(csv.DictReader(file))
        for row in rows:
            row["at_ms"] = (17 * window_ms + 2 * int(row["at_ms"])) // 20
        with path.open("w", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
            writer.writeheader()
            writer.writerows(rows)


def cpu_s_of_nodes(out, parts=PARTS):
    total_s = 0
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text(errors="replace").split("\0")
            if any(word in parts for word in words[1:2]) and any(word.startswith(f"{out}/") for word in words):
                # The clock that clock_getcpuclockid(3) gives. /proc counts in hundredths, which is too coarse.
                total_s += time.clock_gettime(~int(process.name) << 3 | 2)
        except OSError:
            continue
    return total_s


class Meter:
    """While it is entered, notes every second what the nodes under `out` have used."""

    def __init__(self, out, parts=PARTS):
        self.out = out
        self.parts = parts
        self.samples = []
        self.ended = threading.Event()

    def __enter__(self):
        threading.Thread(target=self.sample).start()
        return self

    def __exit__(self, *_):
        self.ended.set()

    def sample(self):
        while not self.ended.wait(1):
            self.samples.append((time.time(), cpu_s_of_nodes(self.out, self.parts)))

    def cpu_s_by(self, time_s):
        """What the nodes had used at the first sample from that time on."""
        return next((cpu_s for at_s, cpu_s in self.samples if at_s >= time_s), self.samples[-1][1])

    def ms_a_second(self, close_us):
        def nearest(before_s):
            return min(self.samples, key=lambda sample: abs(sample[0] - (close_us / 1e6 - before_s)))

        (start, start_cpu_s), (end, end_cpu_s) = map(nearest, SPAN_S)
        return round(1000 * (end_cpu_s - start_cpu_s) / (end - start), 1)
