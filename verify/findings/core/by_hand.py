"""A market of one shipper and one carrier, whose rounds are closed by hand."""

import json

from rig import HERE, NotStaged, Rig, say, until


class Market:
    def __init__(self, rule, admit=()):
        self.rig = Rig(workers=1)
        self.rig.deploy(["shipper-0", "carrier-0"], HERE / rule, admit=admit)
        self.shipper, self.carrier, self.round = self.rig.agents["shipper-0"], self.rig.agents["carrier-0"], 0

    def send(self, agent, method, path, body=None):
        code, answer = agent.ask(method, path + ("&" if "?" in path else "?") + "wait_ms=60000", body)
        say(f"round {self.round}: {method} {path} {json.dumps(body)} -> {code} {answer.get('status', answer)}")
        return code

    def must_send(self, *words):
        if self.send(*words) != 200:
            raise NotStaged("a request was not saved")

    def close(self):
        """Gives the round's results, once the next is listed."""
        self.rig.run("admin", "close", "lane")
        [stage] = until("the results", lambda: self.carrier.get(f"rounds/{self.round}/results"))
        self.round += 1
        for agent in self.shipper, self.carrier:
            until("the next round", lambda: agent.get("status")["window"]["round"] == self.round and agent.get(f"rounds/{self.round}/auctions") is not None)
        return stage["auctions"]
