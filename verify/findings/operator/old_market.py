"""A market of 4760f03e's `lane`, closed by hand, with agents, and the changelog's steps to this release."""

import re
import signal
import time
from pathlib import Path

from ops import ALL, Unstaged, say, until

LANE = Path(__file__).resolve().with_name("lane-4760f03e.bh")


class OldMarket:
    def __init__(self, s, rule=None):
        self.s, self.round = s, 0
        s.found_old()
        Path("lane.bh").write_text(rule or LANE.read_text())
        s.admin("deploy", "lane.bh")
        s.admit("lane", "carrier-0", "shipper-0")
        self.agents = []
        self.carrier, self.shipper = self.device("lane-carrier-0"), self.device("lane-shipper-0")

    def device(self, home):
        self.agents.append(self.s.agent(home))
        return self.agents[-1]

    def add(self, reference, options="last_round=30", reserve=1000, agent=None):
        """A load whose miles are its reference."""
        rows = f"reference,miles,terms.reserve,terms.max_transit\n{reference},{reference},{reserve},48\n"
        (agent or self.shipper).must("POST", f"loads?{options}", rows, headers={"Content-Type": "text/csv"})

    def is_posted(self, reference):
        """Under the old release, whose agent posts its loads round by round."""
        return any(it["reference"] == reference and it["status"] == "saved" for it in self.shipper.get(f"rounds/{self.round + 1}/postings"))

    def load(self, reference, agent=None):
        return (agent or self.shipper).get(f"loads/{reference}")

    def close(self):
        """Gives the shipper's results."""
        self.s.admin("close", "lane", "--round", self.round)
        for agent in self.agents:
            until("the results are out", lambda: (agent.get("status")["latest_results"] or {"round": -1})["round"] >= self.round)
        results = [it for stage in self.shipper.get(f"rounds/{self.round}/results") for it in stage["auctions"]]
        say("round", self.round, [(it["parameters"]["miles"], it["public"]["winner"], it["private"]) for it in results])
        self.round += 1
        return results

    def auction(self, reference, patience=10):
        """The load's auction in the open round, or None."""

        def find():
            return [it["auction"] for it in self.carrier.get(f"rounds/{self.round}/auctions") if it["parameters"]["miles"] == reference]

        try:
            return until("it is listed", find, patience)[0]
        except Unstaged:
            return None

    def bid(self, auction, price):
        self.carrier.must("PUT", f"rounds/{self.round}/bids/offers/{auction}/0", {"linehaul": price, "fuel": 0, "transit": 5})

    def migrate(self):
        s = self.s
        time.sleep(2)
        s.stop(*ALL)
        s.migrate()
        s.start(*ALL)
        s.ready(*ALL)
        for agent in self.agents:
            s.kill(f"agent-{agent.home}", signal.SIGTERM)
            s.agent(agent.home)
            until("the agent is connected", lambda: agent.get("status")["cluster"] == "connected")
        say("migrated")

    def resume(self, home="lane-shipper-0"):
        """The command of docs/loads.md."""
        drafts = [it["reference"] for it in self.s.lines("shipper", home, "list", "--state", "draft")]
        said = self.s.attempt("shipper", home, "resume", *drafts) if drafts else (0, "", "")
        say("resume", drafts, "->", said[0], re.findall(r'"state":"(\w+)"', said[1]), said[2])
        return drafts
