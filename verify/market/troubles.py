"""What befalls the operators and the parties' folders in a storm. Each trouble strikes around a close, and is healed before the next."""

import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import switch
from exchange import until
from folders import Folder, Party, add_folder
from operators import EVERYONE, Operators, trials
from traders import Floor

TOLERATED = 2
UNAIDED_S = 40
OVERLOAD_S_MAX = 45
Links = list[tuple[int, int]]


def both_ways(side: list[int], hosts: list[int]) -> Links:
    return [link for one in side for other in hosts if other not in side for link in ((one, other), (other, one))]


def hold_to(cores: set[int], process: subprocess.Popen[bytes]) -> None:
    for thread in Path(f"/proc/{process.pid}/task").glob("*"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


class Troubles:
    def __init__(self, floor: Floor) -> None:
        self.floor = floor
        self.operators: Operators = floor.operators
        self.machines = floor.operators.machines
        self.random = random.Random(f"{floor.seed} troubles")
        self.cheaters = list(self.machines.cheats)
        self.shards = itertools.cycle([1, 2])

    def all(self) -> list[Callable[[], None]]:
        return [
            *(self.kill, self.kill_all, self.pause, self.lose_workers, self.isolate, self.partition, self.deafen, self.cut_power, self.black_out),
            *(self.slow_disks, self.wipe, self.restore_a_backup, self.lose_disks, self.new_version, self.new_seeds, self.reshard, self.overload),
        ]

    def play(self, trouble: Callable[[], None]) -> None:
        """Some come on top of overload or wrong clocks."""
        with ExitStack() as stack:
            draw = self.random.random()
            if draw < 0.3 or trouble == self.overload:
                stack.enter_context(self.overloaded())
            elif draw < 0.5:
                stack.enter_context(self.wrong_clocks())
            self.say(trouble.__name__)
            trouble()
        self.recover()

    def say(self, what: str, *details: object) -> None:
        print(time.strftime("%T"), what, *details, flush=True)
        self.floor.note("trouble", what=what, details=details)

    def recover(self) -> None:
        healed = time.time()
        number = self.operators.window()["round"]
        self.machines.await_ready(self.operators.honest)
        until(f"round {number} is published", lambda: self.operators.published_round() >= number)
        self.floor.note("recovered", healed=healed)

    def near_the_close(self) -> None:
        window = until("a close is ahead", lambda: it if ((it := self.operators.window())["closes_in_ms"] or 0) > 1000 else None)
        offset_s = self.random.choice([self.random.uniform(-3, 0), self.random.uniform(-0.4, 0.6)])
        time.sleep(max(0, window["closes_in_ms"] / 1000 + offset_s))
        self.say(f"  at {offset_s:+.2f} s of round {window['round']}, stage {window['stage']}")

    def some(self, *counts: int) -> list[int]:
        chosen = self.random.sample(EVERYONE, self.random.choice(counts))
        self.say("  of", chosen)
        return chosen

    def may_be_faulty(self) -> list[int]:
        """With the cheaters they are no more than the cluster bears."""
        chosen = self.random.sample(self.operators.honest, TOLERATED - len(self.cheaters))
        self.say("  of", chosen)
        return chosen

    def linger(self) -> None:
        time.sleep(self.random.uniform(0.5, self.operators.period_s))

    @contextmanager
    def overloaded(self) -> Iterator[None]:
        """All nodes share one core with two busy loops, and the carriers wait for no receipt. A node that starts meanwhile is spared."""
        self.say("overloaded")
        cores = os.sched_getaffinity(0)
        loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(2)]
        for process in [*loops, *self.machines.processes.values()]:
            hold_to({sorted(cores)[self.floor.seed % len(cores)]}, process)
        self.floor.haste.set()

        def relieve() -> None:
            self.floor.haste.clear()
            for loop in loops:
                loop.kill()
                loop.wait()
            for process in list(self.machines.processes.values()):
                hold_to(cores, process)

        # A trouble may wait for a command, which on a crowded machine would then run out of patience.
        timer = threading.Timer(OVERLOAD_S_MAX, relieve)
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            relieve()

    @contextmanager
    def wrong_clocks(self) -> Iterator[None]:
        self.say("wrong clocks")
        faulty = self.cheaters + self.may_be_faulty()
        for operator in faulty:
            trials.set_clock(self.machines, [operator], self.random.choice([-3600, -7, 7, 3600]))
        yield
        trials.set_clock(self.machines, faulty, 0)

    @contextmanager
    def cut(self, links: Links) -> Iterator[None]:
        switch.cut(links)
        yield
        switch.mend(links)

    def overload(self) -> None:
        for _ in range(2):
            self.near_the_close()
            time.sleep(3)

    def kill(self, *counts: int) -> None:
        struck = self.some(*counts or (1, 2, 3))
        self.near_the_close()
        self.machines.kill(struck)
        self.linger()
        self.machines.start(struck)

    def kill_all(self) -> None:
        self.kill(7)

    def pause(self) -> None:
        struck = self.some(2, 3, 4)
        self.near_the_close()
        self.machines.pause(struck)
        self.linger()
        self.machines.resume(struck)

    def lose_workers(self) -> None:
        """For long enough that spares take over. Some are killed, and the others wake afterwards."""
        nodes = [(operator, self.random.choice(self.machines.names[1:])) for operator in self.some(3, 5, 7)]
        self.near_the_close()
        self.machines.kill_nodes(nodes[0::2])
        self.machines.signal(nodes[1::2], signal.SIGSTOP)
        time.sleep(9)
        self.machines.signal(nodes[1::2], signal.SIGCONT)
        self.machines.start(EVERYONE)

    def cut_for_a_while(self, links: Links) -> None:
        self.near_the_close()
        with self.cut(links):
            self.linger()

    def isolate(self) -> None:
        self.cut_for_a_while(both_ways(self.some(2, 3), [*EVERYONE, switch.PARTIES]))

    def partition(self) -> None:
        """The parties reach both sides."""
        self.cut_for_a_while(both_ways(self.some(3), EVERYONE))

    def deafen(self) -> None:
        """They are heard, and hear no other operator."""
        self.cut_for_a_while(both_ways(self.some(2, 3), EVERYONE)[1::2])

    def cut_power(self, count: int = 2) -> None:
        """No connection is seen to close."""
        struck = self.some(count)
        self.near_the_close()
        self.machines.pause(struck)
        with self.cut([(one, other) for one in struck for other in [*EVERYONE, switch.PARTIES] if one != other]):
            self.machines.cut_power(struck)
            self.linger()
        self.machines.start(struck)
        self.await_reboot()

    def await_reboot(self) -> None:
        """Nodes can wait for a person after a reboot, which is a known issue. The verdict tells of it."""
        started = time.monotonic()

        def are_ready() -> bool:
            if time.monotonic() > started + UNAIDED_S:
                self.operators.vouch()
            return all(map(self.machines.is_ready, self.machines.nodes(self.operators.honest)))

        until("the honest nodes are ready after a reboot", are_ready)

    def black_out(self) -> None:
        self.cut_power(7)

    def slow_disks(self) -> None:
        struck = self.some(2, 3)
        self.near_the_close()
        for _ in range(4):
            with ExitStack() as stack:
                for operator in struck:
                    stack.enter_context(self.machines.disks[operator].hanging())
                time.sleep(self.random.uniform(0.5, 4))
            time.sleep(0.05)

    def wipe(self) -> None:
        struck = self.may_be_faulty()
        self.near_the_close()
        for operator in struck:
            self.operators.replace_folders(operator)
        self.machines.start(struck)

    def restore_a_backup(self) -> None:
        struck = self.may_be_faulty()
        self.machines.back_up(struck)
        self.linger()
        self.near_the_close()
        self.machines.cut_power(struck)
        self.machines.restore(struck)
        self.machines.start(struck)

    def lose_disks(self) -> None:
        """Three or four, which with the cheaters are four faults at most. The administrators then resume the cluster."""
        faulty = self.cheaters + self.random.sample(self.operators.honest, 4 - len(self.cheaters))
        lost = self.random.sample(faulty, self.random.choice([3, 4]))
        self.say("  of", lost)
        self.near_the_close()
        self.machines.kill(EVERYONE)
        for node in self.machines.nodes(lost):
            shutil.rmtree(self.machines.data(node))
            self.machines.data(node).mkdir()
        self.operators.resume(lost)
        self.machines.start(EVERYONE)
        self.await_reboot()
        self.operators.schedule()

    def new_version(self) -> None:
        """It must differ, since nobody is asked to accept the same program."""
        operators = self.operators
        successor = operators.folder / "next.bh"
        successor.write_text(re.sub(r"const PASSES = \d", "const PASSES = 5", operators.rule.read_text()))
        operators.run("admin", "succeed", operators.market, successor)
        self.near_the_close()
        operators.run("admin", "succeed", operators.market, successor, "--begin")

    def new_seeds(self) -> None:
        self.near_the_close()
        self.operators.run("renew")

    def reshard(self) -> None:
        self.near_the_close()
        self.operators.run("admin", "shards", self.operators.market, next(self.shards))

    def upgrade(self, build: Path) -> None:
        """One operator at a time, as the runbook says but for the moment. Each agent follows at its next start."""
        for operator in self.some(7):
            self.say("upgrade", operator, build.name)
            self.near_the_close()
            self.machines.terminate([operator])
            self.machines.builds[operator] = build
            self.machines.start([operator])
            self.recover()
            self.say("  closes have moved by", self.operators.window()["close_moved_ms"], "ms")
        self.operators.binary = build / "bulkhead"


def harm_folders(floor: Floor, parties: list[Party]) -> None:
    """Agents are killed, and put back on their backups. An account's device is replaced, which changes its keys."""
    operators = floor.operators
    chance = random.Random(f"{floor.seed} folders")
    for serial in itertools.count():
        if floor.is_over.wait((operators.window()["closes_in_ms"] or 0) / 1000 + chance.uniform(-1, 1.5)):
            return
        party = chance.choice(parties)
        folder = chance.choice(party.folders)
        draw = chance.random()
        started = time.time()
        if draw < 0.15 and party.recovery_code and len(party.folders) > 1:
            replace_device(operators, party, f"{party.name}-device-{serial}")
            floor.note("harm", what="new device", party=party.name, sent=started)
        else:
            harm = folder.restore if draw < 0.5 and folder.backup.exists() else folder.back_up
            harm()
            floor.note("harm", what=harm.__name__, party=party.name, folder=folder.name, sent=started)
        time.sleep(1)


def come_late(floor: Floor, party: Party, folders: list[Folder]) -> None:
    """New folders with only the party's bare key. Each starts just after a close, is restarted, and is off from the next round until the end."""
    operators = floor.operators
    chance = random.Random(f"{floor.seed} {party.name}")
    while not floor.is_over.wait((operators.window()["closes_in_ms"] or 0) / 1000 + 6 * operators.period_s + chance.uniform(0, 0.5)):
        name = f"{party.name}-late-{len(folders)}"
        shutil.copytree(operators.folder / "keys" / party.name, operators.folder / name)
        folders.append(folder := Folder(operators, Party(party.name, None), name))
        time.sleep(chance.uniform(0.2, 2))
        folder.kill()
        folder.start()
        time.sleep(operators.period_s)
        folder.kill()


def replace_device(operators: Operators, party: Party, name: str) -> None:
    """In an outage either step may fail. The party then makes do with the devices that it has."""
    with suppress(RuntimeError):
        add_folder(operators, party, name)
        old = party.folders.pop(1)
        try:
            operators.run("account", name, "remove-device", old.name, given=party.recovery_code or "")
        finally:
            old.kill()
