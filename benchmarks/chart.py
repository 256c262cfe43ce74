"""Draws the README's chart: medians as dots on a logarithmic axis, with a line from the best run to the worst.

Beside each wait stands what those same runs cost, since a shorter wait is often bought with more of both.
"""
import math
import statistics

OURS, OTHERS = "#0b6bcb", "#8b949e"
MACHINES = [
    ("Bulkhead, two operators lying", "bulkhead", "no-loss-lying"),
    ("Bulkhead, two dead", "bulkhead", "no-loss-dead"),
    ("Bulkhead, two slow", "bulkhead", "no-loss-slow"),
    ("Bulkhead, a stalled leader and one dead", "bulkhead", "no-loss-stalled"),
    ("Bulkhead, 0.1% of packets lost, two lying", "bulkhead", "loss-0.1-lying"),
    ("Bulkhead, 0.1% lost, two dead", "bulkhead", "loss-0.1-dead"),
    ("on TCP (931b3e5), 0.1% lost, two dead", "931b3e5", "loss-0.1-dead"),
    ("Bulkhead, 1% lost, two lying", "bulkhead", "loss-1-lying"),
    ("Bulkhead, 1% lost, two dead", "bulkhead", "loss-1-dead"),
    ("Bulkhead, 100 Mbit/s, two lying", "bulkhead", "100-mbit-lying"),
    ("Bulkhead, 100 Mbit/s, two dead", "bulkhead", "100-mbit-dead"),
]
APART = [
    ("Bulkhead, two operators dead", "bulkhead", "60ms-dead"),
    ("Bulkhead, two lying", "bulkhead", "60ms-lying"),
    ("with wider gates (931b3e5), two dead", "931b3e5", "60ms-dead"),
    ("with wider gates (931b3e5), two lying", "931b3e5", "60ms-lying"),
    ("its first working version, two dead", "baseline", "60ms-dead"),
]
TOGETHER = [
    ("Bulkhead, all healthy, bids at full speed", "bulkhead", "flat-out"),
    ("931b3e5, the same", "931b3e5", "flat-out"),
    ("MP-SPDZ, all healthy, whole run", "mp-spdz", "flat-out"),
]
# The heading of each column, its figure, its unit, and where it ends.
COSTS = [("processor", "cpu_s", "s", 810), ("sent", "sent_mb", "MB", 888)]
WIDTH, LEFT, RIGHT, ROW = 900, 300, 680, 22


def text(x, y, words, extra=""):
    return f'<text x="{x:.0f}" y="{y}" {extra}>{words}</text>'


def panel(top, title, cases, runs):
    """Returns the panel's shapes, and where it ends."""
    rows = []
    for label, system, case in cases:
        figures = runs.get((system, case), {})
        if figures.get("result_ms"):
            rows.append((label, [wait_ms / 1000 for wait_ms in figures["result_ms"]], figures))
    if not rows:
        return [], top
    low = math.floor(math.log10(min(min(values) for _, values, _ in rows)))
    high = math.floor(math.log10(max(max(values) for _, values, _ in rows))) + 1
    bottom = top + ROW * (len(rows) + 1)

    def x(value):
        return LEFT + (RIGHT - LEFT) * (math.log10(value) - low) / (high - low)

    shapes = [text(12, top, title, 'font-weight="bold"')]
    for heading, _, _, end in COSTS:
        shapes.append(text(end, top, heading, 'text-anchor="end" fill="#57606a"'))
    for tick in (10.0**power for power in range(low, high + 1)):
        shapes.append(f'<path d="M{x(tick):.0f} {top + 8}V{bottom - 12}" stroke="#e1e4e8"/>')
        shapes.append(text(x(tick), bottom + 2, f"{tick:g} s", 'text-anchor="middle" fill="#57606a"'))
    for place, (label, values, figures) in enumerate(rows, 1):
        y, median, colour = top + ROW * place, statistics.median(values), OURS if label.startswith("Bulkhead") else OTHERS
        shapes.append(text(LEFT - 14, y + 4, label, 'text-anchor="end"'))
        shapes.append(f'<path d="M{x(min(values)):.1f} {y}H{x(max(values)):.1f}" stroke="{colour}" stroke-width="3"/>')
        shapes.append(f'<circle cx="{x(median):.1f}" cy="{y}" r="5" fill="{colour}"/>')
        shapes.append(text(x(max(values)) + 10, y + 4, f"{median:.3g} s"))
        for _, figure, unit, end in COSTS:
            if figures.get(figure):
                shapes.append(text(end, y + 4, f"{statistics.median(figures[figure]):.0f} {unit}", 'text-anchor="end"'))
    return shapes, bottom + 2 * ROW


def draw(machines, runs):
    """`machines` has the rounds on separate machines, and `runs` those on one."""
    title = "Close to verified result (p99): 2,000 auctions, 400,000 bids, eight machines 60 ms apart"
    separate, top = panel(24, title, MACHINES, machines)
    apart, top = panel(top, "The same on one machine, with simulated delay and no loss", APART, runs)
    together, top = panel(top, "The same on one machine, with no delay", TOGETHER, runs)
    note = "Medians of the same rounds, where they were kept: all operators' processor time, and the bytes of the one that sent most."
    footer = text(12, top - ROW / 2, note, 'fill="#57606a"')
    head = f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{top}" font-family="sans-serif" font-size="13">'
    return "\n".join([head, '<rect width="100%" height="100%" fill="white"/>', *separate, *apart, *together, footer, "</svg>\n"])
