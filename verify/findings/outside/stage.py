"""What the scripts share: a trial cluster in a temporary folder, agents, and calls to their API.

A script exits with 1 while its bug shows, with 0 if the product behaves rightly, and with 2 if the case could not be
staged. `--control` leaves the trigger out. Run it from the top of a checkout, with the binaries in $BIN.
"""

import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from urllib.parse import quote

CONTROL = "--control" in sys.argv
BULKHEAD = os.path.join(os.path.abspath(os.environ.get("BIN", "target/release")), "bulkhead")
FAR = "2099-03-01T18:00:00Z"


class NotStaged(Exception):
    pass


def need(condition, what):
    if not condition:
        raise NotStaged(what)


def until(look, what, seconds=60):
    end = time.time() + seconds
    while time.time() < end:
        try:
            if found := look():
                return found
        except (OSError, http.client.HTTPException):
            pass
        time.sleep(0.2)
    raise NotStaged(f"waited in vain for {what}")


class Agent:
    def __init__(self, stage, folder, wrapper=()):
        self.folder, self.stage, self.wrapper = folder, stage, wrapper
        self.start()

    def start(self):
        self.log = self.folder + ".log"
        self.process = self.stage.spawn([*self.wrapper, BULKHEAD, "agent", self.folder, "--port", "0"], self.log)
        until(lambda: self.ask("GET", "status")[1].get("cluster") == "connected", "an agent")

    def stop(self):
        self.process.kill()
        self.process.wait()

    def ask(self, method, path, body=None, name=None, csv=False):
        link = http.client.HTTPConnection("agent", timeout=90)
        link.sock = socket.socket(socket.AF_UNIX)
        link.sock.settimeout(90)
        link.sock.connect(self.folder + "/agent.sock")
        headers = {"Content-Type": "text/csv"} if csv else {}
        if name:
            headers["Idempotency-Key"] = name
        data = body.encode() if csv else None if body is None else json.dumps(body).encode()
        link.request(method, "/v1/" + path, data, headers)
        answer = link.getresponse()
        text = answer.read().decode()
        link.close()
        try:
            return answer.status, json.loads(text)
        except ValueError:
            return answer.status, text

    def must(self, method, path, body=None, **more):
        status, answer = self.ask(method, path, body, **more)
        need(status in (200, 202), f"{method} {path} gave {status} {answer}")
        return answer

    def round(self):
        return self.must("GET", "status")["window"]["round"]

    def load(self, reference):
        return self.must("GET", f"loads/{quote(reference, safe='')}?inputs=true")

    def auctions(self):
        return self.must("GET", f"rounds/{self.round()}/auctions")


class Stage:
    def __init__(self):
        self.folder = tempfile.mkdtemp(prefix="bh-")
        self.processes, self.agents = [], []

    def spawn(self, command, log):
        with open(log, "ab") as out:
            process = subprocess.Popen(command, stdout=out, stderr=out, stdin=subprocess.DEVNULL, start_new_session=True)
        self.processes.append(process)
        return process

    def run(self, *arguments, check=True, input=None):
        done = subprocess.run([BULKHEAD, *arguments], capture_output=True, text=True, timeout=120, input=input)
        need(not check or done.returncode == 0, f"{arguments} failed: {done.stderr}")
        return done

    def up(self, rule, *options):
        self.market = os.path.basename(rule).removesuffix(".bh")
        self.cluster = self.folder + "/c/cluster.toml"
        self.spawn([BULKHEAD, "up", self.folder + "/c", rule, *options], self.folder + "/up.log")
        until(lambda: "The cluster is up" in open(self.folder + "/up.log").read(), "the cluster", 120)

    def home(self, party):
        return f"{self.folder}/c/bidders/{party}"

    def agent(self, party, wrapper=()):
        self.agents.append(Agent(self, party if "/" in party else self.home(party), wrapper))
        return self.agents[-1]

    def admin(self, *arguments):
        return self.run("admin", "--cluster", self.cluster, *arguments)

    def close(self):
        """Closes the open round, and waits until every running agent has the next one's listing."""
        running = [it for it in self.agents if it.process.poll() is None]
        before = running[0].round()
        self.admin("close", self.market)
        for agent in running:
            until(lambda: agent.round() > before, "the next round")
            until(lambda: agent.ask("GET", f"rounds/{before}/results")[1] not in ([], None), "the results")
            agent.auctions()
        time.sleep(0.5)

    def accounts(self, *companies):
        """Admits a carrier for each pair of a company and its carrier number, and gives their folders."""
        new = ["--cluster", self.cluster, "--deployment", self.market]
        key = self.run("bidder", self.folder + "/desk", "init", *new).stdout.strip()
        self.admin("registrar", self.market, key, "carrier=10", "shipper=2")
        folders = [f"{self.folder}/a{it}" for it in range(len(companies))]
        for folder, (company, number) in zip(folders, companies, strict=False):
            self.run("account", folder, "apply", *new, "--role", "carrier", "--company", company, "--carrier-number", number)
        self.run("registrar", self.folder + "/desk", "accept", *[it + "/application.txt" for it in folders])
        return folders

    def name_two_addresses(self, name, is_first_dead):
        """In this script's own namespaces, gives a name two loopback addresses, of which the first may drop all packets."""
        need(os.environ.get("STAGE_IN_NAMESPACE"), "this needs namespaces")
        hosts = self.write("hosts", f"127.0.0.1 localhost\n127.0.0.2 {name}\n127.0.0.3 {name}\n")
        need(subprocess.run(["mount", "--bind", hosts, "/etc/hosts"]).returncode == 0, "a file of hosts")
        first, second = [it[4][0] for it in socket.getaddrinfo(name, 1, socket.AF_INET, socket.SOCK_STREAM)]
        rule = f"table ip t {{ chain c {{ type filter hook input priority 0; ip daddr {first if is_first_dead else second} drop; }}; }}"
        need(subprocess.run(["nft", "-f", "-"], input=rule + "\n", text=True).returncode == 0, "nft")

    def write(self, name, text):
        path = f"{self.folder}/{name}"
        with open(path, "w", encoding="utf-8", newline="") as file:
            file.write(text)
        return path

    def end(self):
        for sent, patience in ((signal.SIGINT, 8), (signal.SIGKILL, 8)):
            for process in self.processes:
                if process.poll() is None:
                    os.killpg(process.pid, sent)
            for process in self.processes:
                try:
                    process.wait(patience)
                except subprocess.TimeoutExpired:
                    pass
        shutil.rmtree(self.folder, ignore_errors=True)


def main(case):
    """`case` gives a sentence if the bug shows, and otherwise None."""
    if not os.environ.get("STAGE_IN_NAMESPACE") and subprocess.run(["unshare", "-nm", "true"], capture_output=True).returncode == 0:
        os.environ["STAGE_IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-nm", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    stage, code = Stage(), 2
    try:
        bug = case(stage)
        print(f"BUG: {bug}" if bug else "holds")
        code = 1 if bug else 0
    except NotStaged as reason:
        print("could not stage the case:", reason)
    except Exception:
        traceback.print_exc()
    finally:
        stage.end()
    sys.exit(code)


def lane_load(miles, reserve):
    return {"parameters": {"miles": miles}, "inputs": {"terms": {"reserve": reserve, "max_transit": 48}}}


def lane_bid(agent, auction, linehaul, **more):
    offer = {"linehaul": linehaul, "fuel": 0, "transit": 24}
    return agent.must("PUT", f"rounds/{agent.round()}/bids/offers/{auction}/0", offer, **more)


def freight_load(network=None):
    load = {"origin": "Toledo, OH", "destination": "Erie, PA", "distance": 215, "pickup": "2099-02-01", "equipment": "Van", "weight": 30000}
    body = {"parameters": load, "inputs": {"terms": {"reserve": "1500.00", "max_transit": 24}}}
    return body | ({"network": network} if network else {})


def freight_bid(agent, auction, linehaul):
    offer = {"linehaul": linehaul, "fuel": "0", "transit": 8, "trailer": "Van", "payload": 44000, "available": "2099-01-01"}
    return agent.must("PUT", f"rounds/{agent.round()}/bids/offers/{auction}/0", offer)
