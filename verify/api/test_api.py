"""A day's trade through a generated Python client, on a real cluster, with one agent process for all parties."""

import importlib
import os
import re
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

import jsonschema
from generated import PATIENCE_S, Agent, Description

ROOT = Path(__file__).resolve().parents[2]
BULKHEAD = ROOT / os.environ.get("BULKHEAD_BIN", "target/debug") / "bulkhead"
RULE = "freight_confirmed"
PARAMETERS = {"origin": "Norfolk, VA", "destination": "Zürich", "distance": 300, "pickup": "2099-03-01", "equipment": "Van", "weight": 20_000}
TERMS = {"reserve": "$900", "max_transit": 48}
LOAD = {"parameters": PARAMETERS, "inputs": {"terms": TERMS}}
TRUCK = {"fuel": "0.10", "transit": 24, "trailer": "Van", "payload": 45_000, "available": "2099-03-01"}


def until(find):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := find()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.05)
    return found


def model(name, fields):
    return getattr(importlib.import_module("bulkhead_client.models"), name).from_dict(fields)


class ADaysTrade(unittest.TestCase):
    def bulkhead(self, *words):
        done = subprocess.run([BULKHEAD, *words], cwd=self.folder, capture_output=True, text=True, timeout=PATIENCE_S)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout.strip()

    def start(self, ready, *words):
        log = self.folder / f"{words[0]}.log"
        with log.open("w") as file:
            process = subprocess.Popen([BULKHEAD, *words], cwd=self.folder, stdout=file, stderr=file)
        self.addCleanup(process.wait)
        self.addCleanup(process.send_signal, signal.SIGINT)
        until(lambda: ready(log.read_text()) or self.assertIsNone(process.poll(), log.read_text()))

    def admin(self, *words):
        self.bulkhead("admin", "--cluster", "cluster/cluster.toml", *words)

    def setUp(self):
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.start(lambda log: "The cluster is up" in log, "up", "cluster", ROOT / f"examples/{RULE}.bh", "--members", "2")
        new = ["--cluster", "cluster/cluster.toml", "--deployment", RULE]
        self.admin("registrar", RULE, self.bulkhead("bidder", "desk", "init", *new), "carrier=2")
        self.code = self.bulkhead("account", "phone", "apply", *new, "--role", "carrier", "--device", "phone", "--company", "Ortiz", "--carrier-number", "MC-1")
        self.bulkhead("registrar", "desk", "accept", "phone/application.txt")
        homes = [self.folder / it for it in ("cluster/bidders/shipper-0", "cluster/bidders/carrier-0", "cluster/bidders/carrier-1", "phone")]
        # A folder that cannot be served is named, and stops no other.
        self.start(lambda log: log.count("Open file:") == len(homes) and "nobody: " in log, "agent", "nobody", *homes)
        self.description = Description(homes[0])
        self.printed = self.description.generate(self.folder)
        self.shipper, self.winner, self.loser, self.member = (Agent(home, self.description) for home in homes)

    def test_every_request_works_in_the_client_and_is_answered_as_described(self):
        # The generator takes no CSV. Those five requests take JSON too.
        self.assertEqual(re.findall(r"WARNING.*\n\n(.*)", self.printed), ["Unsupported content type text/csv"] * 5)
        self.keep_networks()
        self.post()
        self.admin("close", RULE)
        self.admin("close", RULE)
        self.bid()
        self.admin("close", RULE)
        self.confirm()
        self.admin("close", RULE)
        self.read()
        self.keep_house()
        self.assertEqual(self.description.operations.keys() - self.description.answered, set())

        status = self.winner.client.get_httpx_client().get("/v1/status")
        with self.assertRaises(jsonschema.ValidationError):
            self.description.check(status.request, 200, "application/json", status.json() | {"latest_event": None})

    def keep_networks(self):
        ask = self.shipper.ask
        [found] = ask("search_directory", search="Ort").parties
        ask("set_network", "core", body=["carrier-0"])
        self.assertEqual(ask("add_to_network", "core", body=[found.carrier_number]).size, 2)
        ask("remove_from_network", "core", body=["carrier-0"])
        self.assertEqual(ask("network", "core").parties, [found])
        self.assertEqual([it.name for it in ask("list_networks")], ["core"])
        self.assertEqual(ask("delete_network", "core"), [])

    def post(self):
        ask = self.shipper.ask
        loads = [model("NewLoad", LOAD | {"reference": it}) for it in ("A", "B", "C", "D")]
        ask("post_loads", body=loads, dry_run=True)
        self.assertEqual(ask("post_loads", body=loads).saved, 4)
        ask("put_load", "E", body=model("LoadBody", LOAD))
        ask("change_terms", "A", body=model("ChangeTermsBody", {"terms": TERMS | {"reserve": "$800"}}))
        ask("cancel_load", "D", expect=202)
        ask("cancel_loads", body=["E"])
        ask("resume_loads", body=["F"], expect=404)
        self.assertEqual({it.reference for it in ask("signed_rows", 0)}, set("ABCDE"))
        ask("prove_load", 0, "A")

    def bid(self):
        self.assertEqual(self.winner.ask("open_round").round_, 1)
        self.auctions = {it.reference: it.auction for it in self.shipper.ask("auctions", 1)}
        self.assertEqual(self.auctions.keys(), set("ABC"))
        offers = importlib.import_module("bulkhead_client.models").SendBidsInput.OFFERS
        for carrier, linehaul in [(self.winner, "$500"), (self.loser, "$600")]:
            bids = [model("NewBid", {"auction": it, "value": TRUCK | {"linehaul": linehaul}}) for it in self.auctions.values()]
            carrier.ask("send_bids", 1, offers, body=bids, dry_run=True)
            self.assertEqual(carrier.ask("send_bids", 1, offers, body=bids).saved, 3)
        ask = self.winner.ask
        ask("put_bid", 1, offers, self.auctions["C"], 0, body=model("InputOffers", TRUCK | {"linehaul": "$400"}))
        ask("withdraw_bid", 1, offers, self.auctions["C"], 0)
        ask("send_bids", 1, offers, body=[model("NewBid", {"auction": 99, "withdraw": True})], expect=422)
        self.assertEqual([it.withdrawn for it in ask("bids", 1)].count(True), 1)
        self.member.ask("withdraw_all", 1)
        for name in ("round_", "program_of_round", "sheets", "profiles"):
            ask(name, 1)
        ask("prove_bids", 1, self.auctions["A"])

    def confirm(self):
        ask = self.winner.ask
        until(lambda: ask("results", 1))
        self.assertLessEqual({self.auctions["A"], self.auctions["B"]}, {it.auction for it in ask("offered", 1)})
        ask("confirm_offered", 1, body=[self.auctions["A"]])
        ask("drop_offered", 1, body=[self.auctions["B"]])

    def read(self):
        for party in (self.winner, self.shipper):
            [award] = until(lambda party=party: party.ask("list_awards"))
            self.assertEqual((award.auction, award.outputs["price"]), (self.auctions["A"], "630.00"))
            self.assertEqual(party.first_of_stream("/v1/awards/stream?after=0")["id"], award.id)
            self.assertEqual(party.first_of_stream("/v1/results?from=1")["round"], 1)
            party.ask("prove_listed_award", award.id)
            party.ask("prove_award", 1, award.auction, stage=1)
            self.assertIn("630.00", party.ask("export_awards"))
        told = {
            self.shipper: {"award.offered", "award.dropped", "award.made", "load.awarded", "load.cancelled", "load.expired"},
            self.loser: {"award.offered", "award.dropped"},
        }
        for party, types in told.items():
            until(lambda party=party, types=types: {it.type_ for it in party.ask("list_events")} == types)
        self.assertEqual(self.shipper.ask("load", "A").state, "awarded")
        self.assertEqual(len(self.shipper.ask("list_loads").loads), 5)
        self.shipper.ask("export_loads")
        self.shipper.ask("load", "Z", expect=404)

    def keep_house(self):
        ask = self.winner.ask
        bounds = {"limits": {}, "expires": "2099-01-01T00:00:00Z", "wins_max": 1, "only_suited": True}
        terms = model("StandingTerms", bounds | {"input": "offers", "value": TRUCK | {"linehaul": "$700"}})
        ask("put_standing_bid", "vans", body=terms, dry_run=True)
        ask("put_standing_bid", "vans", body=terms, unmatched=True)
        self.assertEqual(len(ask("list_standing_bids")), 1)
        ask("remove_standing_bid", "vans")
        ask("put_following", body=model("PutFollowingBody", {"origin": ["Norfolk, VA"]}))
        ask("put_preferences", body=model("PutPreferencesBody", {"searches": []}))
        ask("issue_token", body=model("Colleague", {"name": "Desk", "read_only": True}))
        self.assertEqual([it.name for it in ask("list_tokens").colleagues], ["Desk"])
        ask("resume_token", "Desk", expect=404)
        ask("revoke_token", "Desk")
        # This party has no event, so nothing is sent there.
        self.assertEqual(self.member.ask("put_webhook", body=model("NewWebhook", {"url": "http://127.0.0.1:1/", "batch": 10})).batch, 10)
        for name in ("webhook", "remove_webhook", "webhook", "status", "program", "names", "following", "preferences", "show_account"):
            self.member.ask(name)
        self.member.ask("disown", expect=409)
        ask("successor", expect=404)
        ask("accept_successor", body=model("Acceptance", {"deployment": "other"}), expect=404)

        ask, code = self.member.ask, {"recovery_code": self.code}
        self.assertEqual(ask("change_contact", body=model("NewContact", code | {"phone": "555-0100"})).profile.phone, "555-0100")
        ask("remove_devices", body=model("DeviceRemoval", code | {"devices": ["unknown"]}), expect=422)
        new_code = ask("draw_code", body=model("PresentCode", code)).new_recovery_code
        ask("replace_code", body=model("CodeReplacement", code | {"new_recovery_code": new_code}))
