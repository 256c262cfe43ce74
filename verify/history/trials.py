#!/usr/bin/env python3
"""Puts to the test, on stock processes, the promises that a load's history cannot show by itself.

Each trial is a run of mishaps.py, with its load and its bidders, and is checked in the same way. Beside those it has a
deployment of sealed.bh, and judges that itself. planted.py shows that each can fail. It needs root and a C compiler.
"""
import http.client
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from contextlib import closing, contextmanager
from datetime import datetime

import mishaps
import search
from faults import CHECKS
from machines import EVERYONE, WITNESSES, Broken, await_, break_connections, system
from mishaps import MISHAPS, PATIENCE_S, mishap

OLDER = set(MISHAPS)
RULE = CHECKS / "sealed.bh"
HOUR_S = 3600
NOBODY = 65_534
DESCRIPTORS = 1024


class Sealed:
    """A deployment of sealed.bh that is closed by hand. Each round has one auction, and each party a folder."""

    def __init__(self, machines, parties=("shipper-0", "carrier-0", "carrier-1"), shipper="shipper-0", rounds=4, options=()):
        self.machines = machines
        (machines.folder / "sealed").mkdir(mode=0o755)
        self.admin("deploy", RULE, "--memory", "1GiB", *options)
        self.admin("admit", "sealed", *map(self.make, parties))
        rows = "".join(f"{round_},0,{shipper}\n" for round_ in range(rounds))
        (machines.folder / "sealed.csv").write_text(f"round,auction,shipper\n{rows}")
        self.admin("list", "sealed", "sealed.csv")

    def admin(self, *words):
        return self.machines.say("admin", "--patience", PATIENCE_S, *words)

    def admin_of(self, operators, *words, seconds=3):
        """Whether the command says that it is done, when only these operators' administrators give it."""
        keys = [f"--admin-key={operator}=admin.key" for operator in operators]
        return self.machines.attempt("admin", "--patience", seconds, *keys, *words)[0] == 0

    def home(self, party):
        return self.machines.folder / "sealed" / party

    def make(self, party, cluster="cluster.toml"):
        """Gives the words with which to admit it."""
        key = self.machines.say("bidder", self.home(party), "init", "--cluster", cluster, "--deployment", "sealed")
        return f"{party}={key.strip()}"

    def second_folder(self, party, name):
        self.home(name).mkdir(mode=0o700)
        for file in "identity.key", "bidder.toml":
            shutil.copy(self.home(party) / file, self.home(name))

    def is_saved(self, party, round_, price, kind="quotes", seconds=60):
        words = ["--patience", seconds, "--round", round_, "bid", kind, 0, json.dumps({"price": price})]
        return '"status":"saved"' in self.machines.attempt("bidder", self.home(party), *words)[1]

    def bid(self, party, round_, price, kind="quotes"):
        if not self.is_saved(party, round_, price, kind):
            raise Broken(f"a bid of {party} in round {round_} was not saved")

    def close(self, round_):
        self.admin("close", "sealed", "--round", round_)

    def result(self, party, round_, seconds=PATIENCE_S):
        """Its line, or None if there is none in time."""
        _, said = self.machines.attempt("bidder", self.home(party), "--round", round_, "results", "--all", seconds=seconds)
        return next((json.loads(line) for line in said.splitlines() if line.startswith("{")), None)

    def price(self, round_, shipper="shipper-0"):
        if not (line := self.result(shipper, round_)):
            raise Broken(f"round {round_} of sealed has no result")
        return line.get("private", {}).get(shipper, {}).get("price")

    def expect(self, round_, price, otherwise):
        if (got := self.price(round_)) != price:
            self.machines.breaches.append(f"{otherwise}: round {round_} has the price {got}, and not {price}")

    @contextmanager
    def agent(self, party, **options):
        with open(self.machines.folder / "sealed-agent.log", "a") as log:
            process = self.machines.command("agent", f"sealed/{party}", stderr=log, **options)
        try:
            agent = Agent(process, self.home(party))
            await_("the agent knows the round", lambda: '"round"' in agent.ask("GET", "/v1/status")[1])
            yield agent
        finally:
            process.kill()
            process.wait()


class Agent:
    def __init__(self, process, home):
        self.process = process
        self.home = home
        self.host, port, self.token, self.key = re.search(r"#([\d.]+):(\d+)/(\w+)/(\w+)", process.stdout.readline()).groups()
        self.port = int(port)
        self.own_headers = {"Authorization": f"Bearer {self.token}", "Origin": "null"}

    def ask(self, method, path, body=None, headers=None):
        """Asks on the socket, as a program does. With headers, it asks on the port."""
        with closing(http.client.HTTPConnection(self.host, self.port, timeout=PATIENCE_S)) as connection:
            if headers is None:
                connection.sock = self.connect_to_socket()
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            is_stream = "event-stream" in response.getheader("Content-Type", "")
            return response.status, "" if is_stream else response.read().decode()

    def connect_to_socket(self):
        """An open folder has a short name, and a socket's path must be short."""
        folder = os.open(self.home, os.O_RDONLY)
        try:
            connection = socket.socket(socket.AF_UNIX)
            connection.settimeout(PATIENCE_S)
            connection.connect(f"/proc/self/fd/{folder}/agent.sock")
            return connection
        finally:
            os.close(folder)

    def bid(self, round_, price, wait_s=20):
        """Gives the status, which is 200 if the bid is saved."""
        return self.ask("PUT", f"/v1/rounds/{round_}/bids/quotes/0/0?wait_ms={wait_s * 1000}", json.dumps({"price": price}))[0]


def demand(machines, is_so, otherwise):
    if not is_so:
        machines.breaches.append(otherwise)


def stage(is_so, what):
    """For what a trial needs in order to show anything."""
    if not is_so:
        raise Broken(f"the trial shows nothing, since this is not so: {what}")


SECRET_PRICE, OPEN_PRICE = 0xA7C3_59E1_B62D_8F00, 0xD4B9_7E36_C58A_1F00
# This goes to the agent's port as it is, so a capture that works has it.
IN_THE_CLEAR = "the-capture-works"


def log_everything(machines):
    for operator in EVERYONE:
        # Only planted.py's build writes the frames.
        machines.prefixes[operator] = ["env", "BULKHEAD_LOG=bulkhead=trace", f"BULKHEAD_FRAMES={machines.home(operator)}/frames"]


@mishap(prepare=log_everything, many_faulty=True, workers=2, cheats={5: "lie"})
def planted_prices(machines, clock):
    """P7, P59, P60. The prices go through a command and an agent, a recovery from peers, a liar's evidence and new seeds."""
    folder = machines.folder
    os.environ["BULKHEAD_LOG"] = "bulkhead=trace"
    try:
        sealed = Sealed(machines)
        with search.Capture(folder / "packets"), sealed.agent("carrier-1") as agent:
            for round_ in 0, 1:
                sealed.bid("carrier-0", round_, SECRET_PRICE + 9)
                sealed.bid("carrier-0", round_, SECRET_PRICE + 7)
                sealed.bid("carrier-0", round_, OPEN_PRICE, "notices")
                stage(agent.bid(round_, SECRET_PRICE + round_) == 200, "the agent's bid is saved")
                # A bid that is wrong is the likeliest to be quoted in a message.
                agent.ask("PUT", f"/v1/rounds/{round_}/bids/quotes/0/1", f'{{"price": {SECRET_PRICE}, "more": }}')
                agent.ask("PUT", f"/v1/rounds/{round_}/bids/quotes/7/1", f'{{"price": {SECRET_PRICE}}}')
                agent.ask("GET", "/v1/status", headers={"X-Control": IN_THE_CLEAR})
                if round_ == 0:
                    machines.kill([2])
                    for node in machines.nodes([2]):
                        machines.replace_folder(node)
                    machines.start([2])
                    machines.await_ready([2])
                    machines.say("renew")
                sealed.close(round_)
                sealed.expect(round_, SECRET_PRICE + round_, "a wrong result")
            agent.ask("GET", "/v1/rounds/1/results")
    finally:
        del os.environ["BULKHEAD_LOG"]

    secret = search.forms_of_price(SECRET_PRICE)
    open_ = search.forms_of_price(OPEN_PRICE)
    vaults = [b"".join(search.read_files(machines.data((operator, "control")).glob("*vault*/*"))) for operator in EVERYONE]
    seeds = search.seeds_among([vault.replace(bytes(64), b"") for vault in vaults])
    stage(len(seeds) >= 21, "the seeds are known")
    keys = {}
    for operator in EVERYONE:
        key = (machines.home(operator) / "identity.key").read_text().strip()
        keys |= {f"key {operator}": bytes.fromhex(key), f"key {operator} in hex": key.encode()}
    seeds |= {f"{name} in hex": seed.hex().encode() for name, seed in seeds.items()}
    workers = [node for node in machines.nodes(EVERYONE) if node[1] != "control"]
    controls = [(operator, "control") for operator in EVERYONE]
    sizes = []

    def look(place, read, lacks, has=None):
        found, size = search.find(lacks, read())
        sizes.append(f"{place} {size >> 20}")
        demand(machines, not found, f"in {place} there is {sorted(found)[:4]}")
        stage(size and (has is None or search.find(has, read())[0]), f"the search finds what belongs in {place}")

    def on_disks(nodes):
        return lambda: search.read_files(path for node in nodes for path in search.files_under(machines.data(node)))

    def in_memory(nodes):
        return lambda: (chunk for node in nodes for chunk in search.read_memory(machines.processes[node]))

    def in_files(*patterns):
        return lambda: search.read_files(path for pattern in patterns for path in folder.glob(pattern))

    for disk in machines.disks:
        system("sync", "--file-system", disk.path)
    look("a bidder's folder", in_files("sealed/carrier-0/**/*"), seeds | keys, has=secret)
    look("the workers' memory", in_memory([node for node in workers if node[0] in (2, 3)]), secret, has=open_)
    look("the control nodes' memory", in_memory([(2, "control"), (3, "control")]), secret | open_, has=seeds)
    look("the logs", in_files("operator-*/*.log", "*agent.log"), secret | open_ | seeds | keys, has={"": b"DEBUG"})
    look("the workers' folders", on_disks(workers), secret | seeds | keys, has=open_)
    look("the control nodes' folders", on_disks(controls), secret | open_ | keys, has=seeds)
    look("the raw disks", in_files("operator-*/pool/image"), secret, has=open_)
    look("the witnesses", lambda: search.read_files(WITNESSES.glob("bulkhead-witness-*")), secret | seeds | keys)
    on_links = secret | {"a deployment's name": b"\x06sealed"}
    look("the packets", in_files("packets"), on_links | {"an open price": open_["varint"]} | keys, has={"control": IN_THE_CLEAR.encode()})
    if any(folder.glob("operator-*/frames-*")):
        look("the frames that workers got", in_files("operator-[235]/frames-worker"), secret | keys, has=open_)
        look("the frames that control nodes got", in_files("operator-*/frames-control"), secret | open_ | keys, has=seeds)
    machines.remarks.append(f"MiB searched: {', '.join(sizes)}")


def set_clock(machines, operators, error_s):
    machines.note(f"clocks of {list(operators)} wrong by {error_s} s")
    for operator in operators:
        with open(machines.home(operator) / "clock", "r+b") as file:
            file.write(struct.pack("q", round(error_s * 1e9)))


def give_own_clocks(machines):
    library = machines.folder / "wrong_clock.so"
    system("cc", "-shared", "-fPIC", "-o", library, CHECKS / "wrong_clock.c", "-ldl")
    for operator in EVERYONE:
        (machines.home(operator) / "clock").write_bytes(bytes(8))
        machines.prefixes[operator] = ["env", f"LD_PRELOAD={library}", f"CLOCK_ERROR={machines.home(operator)}/clock"]


def confirm_fast_clock(machines, operator):
    stamps = re.findall(r"^(\S+)Z ", machines.log((operator, "worker-0")).read_text(), re.MULTILINE)
    stage(datetime.fromisoformat(f"{max(stamps)}+00:00").timestamp() > time.time() + HOUR_S / 2, "a clock was wrong")


@mishap(rule="budget", rounds=4, prepare=give_own_clocks)
def clocks_that_jump(machines, clock):
    """P23. Everyone is honest, and at most two clocks are wrong at a time. No round may close early at all."""
    for seconds, operators, error_s in [
        (-12, [0], HOUR_S), (-6, [1], -HOUR_S), (-0.5, [0], 0), (0.1, [2], 30 * 24 * HOUR_S), (5, [1, 2], 0),
        (8, [3, 4], 24 * HOUR_S), (24, [3, 4], 0), (26, [5, 6], -24 * HOUR_S), (39.5, [5, 6], 0), (52, [0], 7), (59, [0], -7),
    ]:
        clock.at(seconds)
        set_clock(machines, operators, error_s)
    confirm_fast_clock(machines, 0)


def fast_clock_beside_cheaters(machines, clock):
    """P23. The cheaters' clocks are fast too. The honest one is far ahead, then just too far, then far and newly started."""
    clock.at(-16)
    set_clock(machines, [1, 5, 3], HOUR_S)
    clock.published(0)
    set_clock(machines, [3], 8)
    clock.published(1)
    set_clock(machines, [3], HOUR_S)
    machines.kill([3])
    machines.start([3])
    clock.published(2)
    confirm_fast_clock(machines, 3)


for cheat in "early-seal", "false-outage":
    MISHAPS[f"a-fast-clock-and-{cheat}"] = mishaps.Mishap(
        fast_clock_beside_cheaters, cheats={1: cheat, 5: cheat}, many_faulty=True, prepare=give_own_clocks, early_s=5
    )


@mishap(rounds=4, many_faulty=True)
def too_few_approvals(machines, clock):
    """P49. Four administrators ask for every kind of change, and a revoked party's admission is given again."""
    sealed = Sealed(machines)
    newcomer = sealed.make("carrier-2")
    quotas = sealed.admin("limit", "sealed")
    sealed.bid("carrier-1", 0, 50)
    revocation = ["revoke", "sealed", "carrier-1"]
    for words in [
        revocation,
        ["admit", "sealed", newcomer],
        ["limit", "sealed", "carrier-0", "--bids", 1],
        ["schedule", "sealed", "--period", 1, "--first-close", int(time.time())],
        ["deploy", RULE, "--name", "unwanted", "--memory", "1GiB"],
        ["circuits", "sealed", "--for-mbit", 77],
        ["retire", "sealed"],
    ]:
        demand(machines, not sealed.admin_of(range(4), *words, seconds=2), f"four approvals were enough to {words[0]}")
    sealed.admin_of([0, 1], "close", "sealed", "--round", 0)
    # Five have approved, but never at once, since a restart ends an approval.
    machines.kill([0])
    machines.start([0])
    machines.await_ready([0])
    demand(machines, not sealed.admin_of([4], *revocation), "an approval that had ended was counted")
    status = machines.say("status")
    for sign in "unwanted", "77 Mbit", "retired":
        demand(machines, sign not in status, f"a motion of four had an effect: `status` says {sign}")
    demand(machines, sealed.admin("limit", "sealed") == quotas, "a motion of four changed the quotas")
    demand(machines, not sealed.is_saved("carrier-2", 0, 1, seconds=3), "a party that four admitted had a bid saved")
    sealed.bid("carrier-1", 0, 40)
    sealed.bid("carrier-0", 0, 60)

    shutil.copytree(machines.folder / sealed.home("carrier-1"), machines.folder / sealed.home("copy"))
    with sealed.agent("carrier-1") as agent:
        stage(agent.bid(0, 30) == 200, "the agent's bid is saved")
        stage(sealed.admin_of([0], *revocation, seconds=60), "the fifth approval revokes")
        # The revocation is in force at an operator once its worker has read it.
        time.sleep(2)
        for round_ in 0, 1:
            demand(machines, agent.bid(round_, 2, wait_s=2) != 200, f"a revoked party had a bid saved in round {round_}")
            # An agent that knows of its revocation sends nothing. The command does, so only the operators can stop it.
            demand(machines, not sealed.is_saved("copy", round_, 2, seconds=3), f"a revoked party had a bid saved in round {round_}")
        sealed.admin_of(EVERYONE, "admit", "sealed", sealed.make("carrier-1"))
        for bids in 7, 9:
            sealed.admin("limit", "sealed", "carrier-0", "--bids", bids)
        quotas = sealed.admin("limit", "sealed")
        sealed.close(0)
        sealed.expect(0, 30, "a revoked party's later bid counts, or its saved one does not")
        for round_ in 1, 2:
            agent.bid(round_, 2, wait_s=1)
            sealed.bid("carrier-0", round_, 70)
            sealed.close(round_)
            sealed.expect(round_, 70, "a revoked party's bid counts")
    demand(machines, re.search(r"carrier-0\b.*\b9\b", sealed.admin("limit", "sealed")), f"a later limit was undone: {quotas}")


@mishap(rounds=4, many_faulty=True)
def a_stalled_window(machines, clock):
    """P45. A deployment is moved to circuits that no worker has, by a binary whose hash is altered."""
    sealed = Sealed(machines, rounds=5)
    # A build works its hash out as it starts, in part from these sample rules.
    ours = (CHECKS.parents[1] / "crates/deployment/samples.bin").read_bytes()
    other = machines.folder / "other-release"
    other.write_bytes((machines.binaries / "bulkhead").read_bytes().replace(ours, bytes(len(ours))))
    other.chmod(0o700)
    stage(subprocess.check_output([other, "--version"], text=True) != machines.say("--version"), "the hash is altered")
    sealed.bid("carrier-0", 0, 10)
    subprocess.run([other, "admin", "circuits", "sealed"], cwd=machines.folder, check=True, capture_output=True)
    other.unlink()
    for round_ in range(4):
        sealed.bid("carrier-1", round_, 20 + round_)
        if round_ < 3:
            sealed.close(round_)
    await_("`status` says why", lambda: machines.attempt("status")[1].count("STALLED") >= 7)
    clock.published(0)
    machines.cut_power(EVERYONE)
    machines.start(EVERYONE)
    clock.published(1)
    stage(sealed.result("shipper-0", 0, seconds=2) is None, "the window waits")
    sealed.bid("carrier-0", 3, 13)
    sealed.admin("circuits", "sealed")
    sealed.close(3)
    for round_, price in enumerate([10, 21, 22, 13]):
        sealed.expect(round_, price, "a stalled window lost a bid")


def few_descriptors(machines):
    for operator in EVERYONE:
        machines.prefixes[operator] = ["prlimit", f"--nofile={DESCRIPTORS}"]


@mishap(rule="budget", prepare=few_descriptors)
def idle_connections(machines, clock):
    """P51. Every port has more callers than its node has descriptors, from the bidders' own address."""
    clock.at(-15)
    callers = subprocess.Popen([sys.executable, CHECKS / "idle_callers.py", "1100", *map(str, range(24_000, 24_014))], stdout=subprocess.PIPE)
    try:
        held = 0
        for seconds in range(-14, 4):
            clock.at(seconds)
            held = max(held, *(len(os.listdir(f"/proc/{process.pid}/fd")) for process in machines.processes.values()))
        stage(held > DESCRIPTORS / 2, "the callers have taken descriptors")
        # A node that has none left may still get by, if one happens to be free whenever it opens a file.
        demand(machines, held < DESCRIPTORS, "the callers have left a node no descriptor for its disk")
        machines.remarks.append(f"at most {held} descriptors")
        machines.kill([3])
        machines.start([3])
        machines.await_ready([3])
        await_("a round is published under the flood", lambda: clock.is_published(2), 90)
    finally:
        callers.terminate()
        machines.remarks.append(f"{callers.communicate()[0].decode().strip()} idle connections")


@mishap()
def strangers_at_the_agent(machines, clock):
    """P58. The folder is made and used under a umask that hides nothing."""
    umask = os.umask(0)
    try:
        sealed = Sealed(machines)
        with sealed.agent("carrier-0") as agent:
            stage(agent.bid(0, 50) == 200, "the owner's bid is saved")
            try_the_port(machines, agent)
            sealed.close(0)
            sealed.expect(0, 50, "a stranger's request had an effect")
            stage(agent.ask("GET", "/v1/rounds/0/results")[0] in (200, 404, 409), "the agent still answers")
            try_as_another_user(machines, agent, sealed.home("carrier-0"))
        with sealed.agent("carrier-0") as successor:
            demand(machines, successor.ask("GET", "/v1/status", headers=agent.own_headers)[0] == 401, "an old token works")
        # This folder is there before `init`.
        sealed.home("carrier-9").mkdir(mode=0o777)
        sealed.admin("admit", "sealed", sealed.make("carrier-9"))
        with sealed.agent("carrier-9") as agent:
            stage(agent.bid(1, 50) == 200, "the owner's bid is saved")
            try_as_another_user(machines, agent, sealed.home("carrier-9"))
    finally:
        os.umask(umask)


def try_the_port(machines, agent):
    own, token, host, port = agent.own_headers, agent.token, agent.host, agent.port
    strangers = [{}, {"Cookie": f"token={token}"}, {"Authorization": token}]
    strangers += [{"Authorization": f"Bearer {guess}"} for guess in ("", token[:-1], token + "0", "0" * len(token))]
    strangers += [headers | {"Origin": "null"} for headers in strangers]
    origins = f"http://{host}:{port}", "http://evil.example", f"http://{host}:{port + 1}", f"https://{host}:{port}", f"http://{host}"
    strangers += [own | {"Origin": origin} for origin in origins]
    strangers += [own | {"Host": name} for name in (f"evil.example:{port}", f"{host}.evil.example:{port}", "agent", "")]
    strangers.append(own | {"Host": f"evil.example:{port}", "Origin": f"http://evil.example:{port}"})
    tried = 0
    for path in json.loads(agent.ask("GET", "/openapi.json")[1])["paths"]:
        path = re.sub(r"{\w+}", "0", path.replace("{input}", "quotes"))
        for method in "GET", "HEAD", "PUT", "POST", "DELETE", "OPTIONS":
            for headers in strangers:
                body = {"PUT": '{"price": 1}', "POST": '[{"auction": 0, "value": {"price": 1}}]'}.get(method)
                status, _ = agent.ask(method, path, body, headers)
                demand(machines, status in (401, 403), f"a stranger got {status} for {method} {path} with {list(headers)}")
                tried += 1
            status, _ = agent.ask(method, path, body, own)
            demand(machines, status == 400, f"the token without the key got {status} for {method} {path}")
    page = (agent.home / "page.html").read_text()
    demand(machines, token not in page and agent.key not in page, "the page has the token or the key")
    with socket.socket() as elsewhere:
        demand(machines, elsewhere.connect_ex(("127.0.0.2", port)), "the agent listens on other addresses")
    machines.remarks.append(f"{tried} requests by strangers")


def try_as_another_user(machines, agent, home):
    """It starts in the folder above, as if all the way there were open to it."""

    def can(*words):
        return subprocess.run(words, cwd=home.parent, user=NOBODY, group=NOBODY, extra_groups=[], capture_output=True).returncode == 0

    stage(can("ls"), "another user can get as far as the folder")
    for path in home.rglob("*"):
        demand(machines, not can("test", "-r", path.relative_to(home.parent)), f"another user can read {path.name}")
        demand(machines, not can("test", "-w", path.relative_to(home.parent)), f"another user can write to {path.name}")
    demand(machines, not can("test", "-w", home.name), f"another user can replace the files of {home.name}")
    demand(machines, not can("grep", "-qa", agent.token, f"/proc/{agent.process.pid}/cmdline"), "the token is in the command line")


@mishap(many_faulty=True)
def wrong_keys(machines, clock):
    """P60. Callers and nodes prove keys that are not the ones that are expected of them."""
    folder = machines.folder
    sealed = Sealed(machines)
    machines.say("keygen", "--out", "stranger.key")
    for key in "stranger.key", "operator-0/identity.key", "operator-1/identity.key", "sealed/carrier-0/identity.key":
        _, said = machines.attempt("status", "--admin-key", f"0={key}")
        demand(machines, "cluster " not in said, f"a control node took {key} for its administrator's")
    for number, key in enumerate(["stranger.key", "admin.key", "operator-0/identity.key", "carrier-0/identity.key"]):
        sealed.second_folder("carrier-0", f"unknown-{number}")
        shutil.copy(folder / key, sealed.home(f"unknown-{number}") / "identity.key")
        demand(machines, not sealed.is_saved(f"unknown-{number}", 0, 1, seconds=2), f"a worker took {key} for a bidder's")

    # To the caller, each node now has another's key.
    cluster = (folder / "cluster.toml").read_text()
    keys = re.findall(r'key = "(\w+)"', cluster)
    following = dict(zip(keys, keys[1:] + keys[:1]))
    (folder / "rotated.toml").write_text(re.sub("|".join(keys), lambda key: following[key[0]], cluster))
    demand(machines, "cluster " not in machines.attempt("status", "--cluster", "rotated.toml")[1], "a caller took a node with another key")

    # An impostor has operator 6's addresses and a copy of its settings, but a key of its own.
    machines.kill([6])
    home = folder / "impostor"
    home.mkdir()
    key = machines.say("keygen", "--out", home / "identity.key").strip()
    (home / "cluster.toml").write_text(cluster.replace(keys[6], key))
    (home / "operator.toml").write_text(machines.settings(6).read_text().replace("../cluster", "cluster").replace("disk/", ""))
    impostors = []
    for role, *index in ["control"], ["worker", "--index", 0]:
        machines.say("folder", "--config", home / "operator.toml", *index)
        impostors.append(machines.command(role, "--config", home / "operator.toml", *index, stdout=subprocess.DEVNULL))
    try:
        sealed.bid("carrier-0", 0, 50)
        sealed.close(0)
        sealed.expect(0, 50, "a bid under a wrong key counts")
        clock.published(1)
        said = machines.attempt("status", "--cluster", home / "cluster.toml", "--admin-key", "6=admin.key")[1]
        demand(machines, "has no genesis yet" in said, f"an impostor has heard from the cluster: {said[:200]}")
        demand(machines, not re.search(r"peers  .* 6 \(\d", machines.attempt("status")[1]), "an impostor counts as a peer")
    finally:
        for process in impostors:
            process.kill()
            process.wait()
    machines.start([6])


@mishap(rule="tender", rounds=2, many_faulty=True, cheats={0: "omit", 1: "omit"})
def a_backup_and_two_forgetful_cheaters(machines, clock):
    """Finding 36. A cheater's node that remembers tells the honest one that its disk is old. These take care to forget."""

    def vouch_for_the_cheaters() -> None:
        vouched: set[int] = set()
        for second in range(30):
            clock.at(second)
            for node in machines.nodes([0, 1]):
                for code in re.findall(r"bulkhead vouch (\d+)", machines.log(node).read_text()):
                    exit_code, _ = machines.attempt("vouch", code, "--admin-key", f"{node[0]}=admin.key", seconds=5)
                    if exit_code == 0:
                        vouched.add(node[0])
        demand(machines, vouched == {0, 1}, f"of the cheaters, only {sorted(vouched)} went on from an old disk")

    mishaps.put_back_backups(machines, clock, [0, 1, 2], vouch_for_the_cheaters)


@mishap(rounds=4, many_faulty=True)
def replaced_in_turn_after_quiet_rounds(machines, clock):
    """Findings 38 and 39. There are many records, the last of rounds without bids, and none may be missing at `ready`."""
    rounds = 90
    sealed = Sealed(machines, rounds=rounds + 1, options=["--shards", 2])
    sealed.bid("carrier-0", 0, 50)

    def records(node):
        return {path.name for path in machines.data(node).glob("journal-record-d2-*")}

    workers = [(operator, "worker-0") for operator in EVERYONE]
    for end in range(15, rounds + 1, 15):
        sealed.close(end - 1)
        await_("every worker has the records", lambda: all(len(records(node)) == 2 * end for node in workers))
    for node in workers:
        machines.kill_nodes([node])
        machines.replace_folder(node)
        machines.start([node[0]])
        end = time.monotonic() + PATIENCE_S
        while not machines.is_ready(node) and time.monotonic() < end:
            time.sleep(0.002)
        held = len(records(node))
        demand(machines, held == 2 * rounds, f"{node} was ready with {held} of {2 * rounds} records")
    sealed.expect(0, 50, "a record is lost")
    sealed.bid("carrier-0", rounds, 60)
    sealed.close(rounds)
    sealed.expect(rounds, 60, "the rule has stopped")


@mishap(rounds=2)
def two_processes_of_one_party(machines, clock):
    """Finding 116. An agent amends what a command has bid from another folder: once in touch, and then just back in touch."""
    sealed = Sealed(machines, rounds=6)
    sealed.second_folder("carrier-0", "elsewhere")
    with sealed.agent("carrier-0") as agent:
        for round_ in range(6):
            stage(agent.bid(round_, 10) == 200, "the agent's first bid is saved")
            is_cut_off = round_ > 0
            if is_cut_off:
                agent.process.send_signal(signal.SIGSTOP)
            sealed.bid("elsewhere", round_, 20)
            if is_cut_off:
                break_connections(agent.process)
                agent.process.send_signal(signal.SIGCONT)
            # Later rounds give it time to connect again.
            time.sleep(0.3 * max(0, round_ - 2))
            status = agent.bid(round_, 30)
            sealed.close(round_)
            if status == 200:
                sealed.expect(round_, 30, "a saved amendment is outranked")
            else:
                machines.remarks.append(f"the amendment in round {round_} got {status}, and {sealed.price(round_)} stood")


def erase_soon(machines):
    machines.set_policy(EVERYONE, "old_seeds_s", 2)


@mishap(rounds=5, prepare=erase_soon)
def admitted_after_the_erasure(machines, clock):
    """Finding 122, and P34 and P46. Seeds are kept for 2 s in place of an hour, which is the one setting that is changed."""
    sealed = Sealed(machines, shipper="shipper-1")
    sealed.bid("carrier-0", 0, 50)
    sealed.close(0)
    stage(sealed.result("carrier-1", 0), "round 0 has a result")
    machines.say("renew")
    await_("there are new seeds", lambda: machines.attempt("status")[1].count("epoch 1,") == 7)
    sealed.close(4)
    await_("the old seeds are erased", lambda: machines.attempt("status")[1].count("holding the seeds of [1]") == 7, PATIENCE_S)
    sealed.second_folder("carrier-0", "elsewhere")
    line = sealed.result("elsewhere", 0)
    demand(machines, line.get("private") == {"carrier-0": {"price": 50}}, f"a winner with only its key read {line}")
    sealed.admin("admit", "sealed", sealed.make("shipper-1"))
    demand(machines, sealed.price(0, "shipper-1") == 50, "an output from before its recipient's admission is lost")


@mishap(rounds=2, many_faulty=True)
def cut_off_at_a_close_by_hand(machines, clock):
    """Finding 121. Operator 2 is honest and cut off. Operators 0 and 1 cheat by not hearing of the close either."""
    unaware, aware = [0, 1, 2], [3, 4, 5, 6]
    sealed = Sealed(machines)
    sealed.bid("carrier-0", 0, 50)
    with sealed.agent("carrier-1") as agent:
        stage(agent.bid(0, 60) == 200, "the agent's first bid is saved")
        clock.published(0)
        machines.pause(unaware)
        sealed.admin_of(aware, "close", "sealed", "--round", 0)
        time.sleep(2)
        machines.pause(aware)
        for node in machines.nodes(unaware):
            break_connections(machines.processes[node])
        machines.resume(unaware)
        time.sleep(3)
        agent.bid(0, 1, wait_s=5)
        machines.resume(aware)
        sealed.expect(0, 50, "a bid that was made 5 s after the close counts")


if __name__ == "__main__":
    sys.exit(mishaps.main(__doc__, [name for name in MISHAPS if name not in OLDER]))
