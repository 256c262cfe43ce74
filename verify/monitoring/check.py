#!/usr/bin/env python3
"""Checks the alert rules and the dashboard in docs/monitoring.

Usage: check.py rules PROMTOOL    They parse, each alert passes its test, and the runbook has each.
       check.py served PAGE...    These files, which nodes gave as /metrics, have every metric that they name.
"""
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
DOCS = HERE.parents[1] / "docs"
RULES = (DOCS / "monitoring/alerts.yml").read_text()
TESTS = HERE / "alerts_test.yml"
# These have no sample while all is well, or on loopback.
MAY_BE_EMPTY = {"bulkhead_awaits_administrator", "bulkhead_link_share_of_period"}


def dashboard_queries() -> list[str]:
    panels = json.loads((DOCS / "monitoring/dashboard.json").read_text())["panels"]
    return [target["expr"] for panel in panels for target in panel["targets"]]


def require_none(names: set[str], complaint: str) -> None:
    if names:
        raise SystemExit(f"{complaint}: {', '.join(sorted(names))}")


def check_rules(promtool: str) -> None:
    subprocess.run([promtool, "check", "config", DOCS / "monitoring/prometheus.yml"], check=True)
    subprocess.run([promtool, "test", "rules", TESTS], check=True)
    # promtool parses a query only as part of a rule.
    rules = [{"record": f"query_{n}", "expr": query} for n, query in enumerate(dashboard_queries())]
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump({"groups": [{"name": "dashboard", "rules": rules}]}, file)
        file.flush()
        subprocess.run([promtool, "check", "rules", file.name], check=True)

    alerts = set(re.findall(r"- alert: (\w+)", RULES))
    fired = set(re.findall(r"alertname: (\w+)\s+eval_time: \w+\s+exp_alerts:", TESTS.read_text()))
    explained = set(re.findall(r"^\| `(Bulkhead\w+)` \|", (DOCS / "runbook.md").read_text(), re.MULTILINE))
    require_none(alerts - fired, "no test fires these alerts")
    require_none(alerts ^ explained, "the rules and the runbook differ in these alerts")


def check_served(pages: list[str]) -> None:
    text = "".join(Path(page).read_text() for page in pages)
    sampled = set(re.findall(r"^bulkhead_\w+", text, re.MULTILINE))
    declared = set(re.findall(r"^# TYPE (\w+)", text, re.MULTILINE))
    named = set(re.findall(r"bulkhead_\w+", " ".join([RULES, *dashboard_queries()])))
    require_none(named - sampled - (declared & MAY_BE_EMPTY), "no node serves these metrics")
    print(f"All {len(named)} metrics are served.")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["rules", promtool]:
            check_rules(promtool)
        case ["served", *pages]:
            check_served(pages)
        case _:
            raise SystemExit(__doc__)
