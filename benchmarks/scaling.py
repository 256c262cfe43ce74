#!/usr/bin/env python3
"""Fits a cost model to scaling.csv, prints what it predicts, and draws docs/scaling.svg. See journal/56."""
import csv
import math
import pathlib
import statistics

HERE = pathlib.Path(__file__).parent
OPERATORS, SIZES = 7, (7, 28, 112, 1001)
COLOURS = {"calm": "#0b6bcb", "curve": "#1a7f37", "full": "#bc4c00", "guide": "#8b949e"}
NAMES = {"calm": "window 300 s", "curve": "window 120 s, overloaded", "full": "window 600 s, 5 times the bids", "guide": "linear, or the model"}


def read():
    with open(HERE / "scaling.csv") as file:
        return [{key: text if key in ("series", "commit") else float(text or "nan") for key, text in row.items()} for row in csv.DictReader(file)]


def line(runs, x, y):
    slope, intercept = statistics.linear_regression([x(run) for run in runs], [y(run) for run in runs])
    return lambda value: intercept + slope * value


def shards(run):
    return run["workers"] / OPERATORS


def fit(runs):
    """Returns one machine's CPU-seconds for a million of its own bids, given the number of machines."""
    bids_a_sheet = line(runs, lambda run: 1 / shards(run), lambda run: run["bids"] / run["sheets"])
    cpu_s = line(runs, lambda run: run["sheets"] / shards(run), lambda run: run["machine_cpu_s"])
    rss_mib = line(runs, shards, lambda run: run["rss_mib"])
    bids = runs[0]["bids"]

    def cost(machines):
        return cpu_s(bids / bids_a_sheet(OPERATORS / machines))

    # The run on 28 machines was at the edge of what they could take.
    edge = next(run for run in runs if run["machines"] == 28)
    print(f"a machine's round: {cpu_s(0):.0f} CPU-s and {(cpu_s(1) - cpu_s(0)) * 1000:.2f} ms a sheet")
    print("machines  bids a sheet  CPU-s  of linear  bids a second   MiB")
    for machines in SIZES:
        rate = bids / edge["window_s"] * edge["machine_cpu_s"] / cost(machines) * machines / OPERATORS
        print(f"{machines:8}  {bids_a_sheet(OPERATORS / machines):12.1f}  {cost(machines):5.0f}  {cost(7) / cost(machines):9.0%}", end="")
        print(f"  {rate:13,.0f}  {rss_mib(machines / OPERATORS):4.0f}")
    return lambda machines: cost(machines) / bids * 1e6


def text(x, y, words, extra='text-anchor="middle"'):
    return f'<text x="{x:.0f}" y="{y:.0f}" {extra}>{words}</text>'


def panel(left, title, ticks, runs, figure, guide, sizes=SIZES[:3]):
    def x(machines):
        return left + 55 + 180 * math.log(machines / sizes[0], sizes[-1] / sizes[0])

    def y(value):
        return 230 - 170 * math.log(value / ticks[0], ticks[-1] / ticks[0])

    shapes = [text(left + 135, 44, title, 'text-anchor="middle" font-weight="bold"')]
    for tick in ticks:
        shapes += [f'<path d="M{left + 50} {y(tick):.0f}h190" stroke="#e1e4e8"/>', text(left + 45, y(tick) + 4, f"{tick:,}", 'text-anchor="end"')]
    shapes += [text(x(size), 248, size) for size in sizes]
    curves = {"guide": [(size, guide(size)) for size in sizes]}
    for run in runs:
        if run["series"] in COLOURS and not math.isnan(figure(run)):
            curves.setdefault(run["series"], []).append((run["machines"], figure(run)))
    for series, values in curves.items():
        points, dashes = [(x(size), y(value)) for size, value in values], "4" if series == "guide" else "none"
        path = " ".join(f"{across:.1f},{down:.1f}" for across, down in points)
        shapes.append(f'<polyline points="{path}" fill="none" stroke="{COLOURS[series]}" stroke-width="2" stroke-dasharray="{dashes}"/>')
        shapes += [f'<circle cx="{across:.1f}" cy="{down:.1f}" r="4" fill="{COLOURS[series]}"/>' for across, down in points if series != "guide"]
    return shapes


def main():
    runs = read()
    curve = [run for run in runs if run["series"] == "curve"]
    first = next(run for run in runs if run["series"] == "calm")
    panels = [
        ("Saved, thousand bids a second", (1, 10, 100), lambda run: run["saved"] / run["window_s"] / 1000),
        ("Cleared after the close, likewise", (100, 1000, 10_000), lambda run: run["saved"] / run["result_p99_ms"]),
    ]
    shapes = [text(405, 20, "Operator machines of 2 cores, with the load growing in step")]
    for place, (title, ticks, figure) in enumerate(panels):
        shapes += panel(270 * place, title, ticks, runs, figure, lambda machines: figure(first) * machines / 7)
    spent = lambda run: run["machine_cpu_s"] * shards(run) / run["bids"] * 1e6
    shapes += panel(540, "An operator's CPU-s a million bids", (50, 100, 200, 400), runs, spent, fit(curve), SIZES)
    shapes += [text(100 + 205 * place, 276, name, f'text-anchor="middle" fill="{COLOURS[series]}"') for place, (series, name) in enumerate(NAMES.items())]
    head = '<svg xmlns="http://www.w3.org/2000/svg" width="810" height="290" font-family="sans-serif" font-size="13">'
    (HERE.parent / "docs/scaling.svg").write_text("\n".join([head, '<rect width="100%" height="100%" fill="white"/>', *shapes, "</svg>\n"]))


if __name__ == "__main__":
    main()
