"""Draws what a round costs against the market's size: medians as dots, with a line from the best run to the worst."""
import math
import statistics

OURS, OTHERS = "#0b6bcb", "#8b949e"
# Each market's case, its name, and about how many bids it has.
NATIONAL = [
    ("region-tenth", "1,000 parties", 100_000),
    ("region-third", "3,300 parties", 330_000),
    ("region-lying", "Region: 10,000 parties", 1_000_000),
]
FEW_PARTIES = [("60ms-lying", "Tidewater: 640 parties", 410_000)]
WIDTH, HEIGHT = 820, 400
LEFT, RIGHT, TOP, BOTTOM = 70, 620, 60, 340
BIDS_MAX, BIDS_A_TICK, SECONDS_A_TICK = 1_000_000, 250_000, 100


def text(x, y, words, extra=""):
    return f'<text x="{x:.0f}" y="{y:.0f}" {extra}>{words}</text>'


def x(bids):
    return LEFT + (RIGHT - LEFT) * bids / BIDS_MAX


def series(markets, colour, runs, y):
    shapes = []
    points = []
    for case, name, bids in markets:
        figures = runs.get(("bulkhead", case), {})
        if costs := figures.get("cpu_s"):
            cost = statistics.median(costs)
            wait_s = statistics.median(figures["result_ms"]) / 1000
            points.append(f"{x(bids):.0f},{y(cost):.0f}")
            shapes.append(f'<path d="M{x(bids):.0f} {y(min(costs)):.0f}V{y(max(costs)):.0f}" stroke="{colour}" stroke-width="3"/>')
            shapes.append(f'<circle cx="{x(bids):.0f}" cy="{y(cost):.0f}" r="5" fill="{colour}"/>')
            shapes.append(text(x(bids) + 10, y(cost) + 13, name))
            shapes.append(text(x(bids) + 10, y(cost) + 28, f"{cost:.0f} s, results in {wait_s:.1f} s", 'fill="#57606a"'))
    return [f'<polyline points="{" ".join(points)}" fill="none" stroke="{colour}"/>', *shapes]


def draw(runs):
    costs = [cost for case, _, _ in NATIONAL + FEW_PARTIES for cost in runs.get(("bulkhead", case), {}).get("cpu_s", [])]
    seconds_max = SECONDS_A_TICK * math.ceil(max(costs, default=1) / SECONDS_A_TICK)

    def y(seconds):
        return BOTTOM - (BOTTOM - TOP) * seconds / seconds_max

    shapes = [text(12, 26, "Seven operators' processor time for a first round of lane, 60 ms apart, with two lying", 'font-weight="bold"')]
    for seconds in range(0, seconds_max + 1, SECONDS_A_TICK):
        shapes.append(f'<path d="M{LEFT} {y(seconds):.0f}H{RIGHT}" stroke="#e1e4e8"/>')
        shapes.append(text(LEFT - 8, y(seconds) + 4, f"{seconds} s", 'text-anchor="end" fill="#57606a"'))
    for bids in range(0, BIDS_MAX + 1, BIDS_A_TICK):
        shapes.append(text(x(bids), BOTTOM + 20, f"{bids:,}", 'text-anchor="middle" fill="#57606a"'))
    shapes.append(text((LEFT + RIGHT) / 2, BOTTOM + 44, "bids in the round", 'text-anchor="middle"'))
    shapes += series(NATIONAL, OURS, runs, y) + series(FEW_PARTIES, OTHERS, runs, y)
    head = f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" font-family="sans-serif" font-size="13">'
    return "\n".join([head, '<rect width="100%" height="100%" fill="white"/>', *shapes, "</svg>\n"])
