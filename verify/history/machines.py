"""Seven operators' machines on one: stock processes with the default settings, each operator on an ext4 disk of its own.

It must run as root, in network and mount namespaces of its own. A disk is a sparse file in a file system of its own,
so the kernel itself loses what was not synced, and fails a sync when that file system is full.
"""
import ctypes
import fcntl
import http.client
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

EVERYONE = range(7)
DISK_MIB = 512
FIRST_MONITOR_PORT = 25_000
EXT4_IOC_SHUTDOWN, WITHOUT_A_FLUSH = 0x8004587D, 2
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878
PIDFD_GETFD = 438
WITNESSES = Path("/dev/shm")


class Broken(Exception):
    """A promise is broken, and the run cannot go on."""


def system(*words):
    subprocess.run(list(map(str, words)), check=True, capture_output=True)


def await_(what, is_so, seconds=120):
    end = time.monotonic() + seconds
    while not is_so():
        if time.monotonic() > end:
            raise Broken(f"not within {seconds} s: {what}")
        time.sleep(0.05)


def break_connections(process):
    """Of a process that is paused. What had reached its machine and was not yet read is lost, as if it had been cut off."""
    handle = os.pidfd_open(process.pid)
    for entry in Path(f"/proc/{process.pid}/fd").iterdir():
        if not os.readlink(entry).startswith("socket:"):
            continue
        with socket.socket(fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, handle, int(entry.name), 0)) as theirs:
            is_listening = theirs.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
            if theirs.family == socket.AF_INET and theirs.type == socket.SOCK_STREAM and not is_listening:
                with suppress(OSError):
                    theirs.shutdown(socket.SHUT_RDWR)
                with suppress(OSError):
                    while theirs.recv(1 << 20, socket.MSG_DONTWAIT):
                        pass
    os.close(handle)


class Disk:
    def __init__(self, home):
        self.pool = home / "pool"
        self.path = home / "disk"
        self.image = self.pool / "image"
        self.pool.mkdir()
        self.path.mkdir()
        system("mount", "-t", "tmpfs", "-o", f"size={DISK_MIB + 1}m", "pool", self.pool)
        system("truncate", "-s", f"{DISK_MIB}m", self.image)
        system("mkfs.ext4", "-q", "-b", 4096, self.image)
        # Only the blocks for files are left as holes, so a full pool fails their writes and spares ext4's own.
        system("fallocate", "-l", f"{DISK_MIB}m", self.image)
        self.mount()
        system("fstrim", self.path)

    def mount(self):
        system("mount", "-o", "loop", self.image, self.path)

    def unmount(self):
        # A process that is being started holds this program's descriptors for a moment.
        await_("a disk is free", lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0)

    def control(self, request, argument=0):
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    @contextmanager
    def hanging(self):
        self.control(FIFREEZE)
        try:
            yield
        finally:
            self.control(FITHAW)

    def fail_writes(self):
        with suppress(OSError), open(self.pool / "filler", "wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))

    def mend_writes(self):
        (self.pool / "filler").unlink()

    def remove(self):
        for path in self.path, self.pool:
            subprocess.run(["umount", "--lazy", path], capture_output=True)


class Machines:
    """A node is (operator, name), and its name is `control` or like `worker-0`."""

    def __init__(self, folder, binaries, workers, cheats, hosts=("127.0.0.1",) * 7):
        self.folder = folder
        self.binaries = binaries
        self.builds = dict.fromkeys(EVERYONE, binaries)
        self.hosts = hosts
        self.cheats = cheats
        self.names = ["control", *(f"worker-{index}" for index in range(workers))]
        self.processes = {}
        self.replacements = {}
        self.disks = []
        self.breaches = []
        self.remarks = []
        # For each operator, the words that go before its nodes' commands, as in `env NAME=VALUE`.
        self.prefixes = {operator: [] for operator in EVERYONE}
        folder.mkdir()
        self.say("configure", ".", "--port", 24_000, "--workers-per-host", workers, *(f"--operator={host}" for host in hosts))
        for operator in EVERYONE:
            self.disks.append(Disk(self.home(operator)))
            settings = self.settings(operator).read_text()
            for node in self.nodes([operator]):
                place = f'folder = "disk/{node[1]}"\nmonitor = "{hosts[operator]}:{self.monitor_port(node)}"'
                settings = settings.replace(f'folder = "{node[1]}"', place)
            self.settings(operator).write_text(settings)
            for node in self.nodes([operator]):
                self.make_folder(node)

    def home(self, operator):
        return self.folder / f"operator-{operator}"

    def settings(self, operator):
        return self.home(operator) / "operator.toml"

    def set_policy(self, operators, key, value):
        for path in map(self.settings, operators):
            path.write_text(re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", path.read_text()))

    def data(self, node):
        return self.disks[node[0]].path / node[1]

    def log(self, node):
        return self.home(node[0]) / f"{node[1]}.log"

    def nodes(self, operators):
        return [(operator, name) for operator in operators for name in self.names]

    def monitor_port(self, node):
        return FIRST_MONITOR_PORT + 10 * node[0] + self.names.index(node[1])

    def worker_addresses(self, operator):
        return re.findall(r'address = "(.*)"', self.settings(operator).read_text())[1:]

    def command(self, *words, **options):
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen([self.binaries / "bulkhead", *map(str, words)], cwd=self.folder, **pipes | options)

    def attempt(self, *words, seconds=300):
        """Runs `bulkhead`, and returns its exit code and output. It is killed after so many seconds."""
        process = self.command(*words)
        try:
            said, _ = process.communicate(timeout=seconds)
        except subprocess.TimeoutExpired:
            process.kill()
            said, _ = process.communicate()
        return process.returncode, said

    def say(self, *words):
        code, said = self.attempt(*words)
        if code:
            raise Broken(f"`bulkhead {' '.join(map(str, words))}` ended with {code}: {said[-300:]}")
        return said

    def note(self, what):
        with open(self.folder / "faults.txt", "a") as file:
            print(time.time_ns() // 1_000, what, file=file)

    def options(self, node):
        index = [] if node[1] == "control" else ["--index", node[1].removeprefix("worker-")]
        return ["--config", str(self.settings(node[0])), *index]

    def make_folder(self, node, *options):
        self.say("folder", *self.options(node), *options)

    def start(self, operators):
        """Starts those of their nodes that do not run."""
        self.note(f"start {list(operators)}")
        for node in self.nodes(operators):
            if node in self.processes:
                continue
            cheat = self.cheats.get(node[0])
            words = [self.builds[node[0]] / ("bulkhead-lab" if cheat else "bulkhead"), node[1].split("-")[0], *self.options(node)]
            words = self.prefixes[node[0]] + words
            with open(self.log(node), "a") as log:
                self.processes[node] = subprocess.Popen(words + [f"--fault={cheat}"] * bool(cheat), stderr=log)

    def running(self, operators):
        return [node for node in self.nodes(operators) if node in self.processes]

    def signal(self, nodes, number):
        self.note(f"{number.name} {nodes}")
        for node in nodes:
            self.processes[node].send_signal(number)

    def pause(self, operators):
        self.signal(self.running(operators), signal.SIGSTOP)

    def resume(self, operators):
        self.signal(self.running(operators), signal.SIGCONT)

    def await_exits(self, nodes, code):
        for node in nodes:
            await_(f"{node} ends with {code}", lambda: self.processes[node].poll() is not None)
            if (got := self.processes.pop(node).returncode) != code:
                self.breaches.append(f"{node} ended with {got}, and not with {code}")

    def reap_failed(self, operators):
        """Those of their nodes that have ended, as a failed disk must make them, with 1."""
        ended = [node for node in self.running(operators) if self.processes[node].poll() is not None]
        self.await_exits(ended, 1)
        return ended

    def kill_nodes(self, nodes):
        self.signal(nodes, signal.SIGKILL)
        self.await_exits(nodes, -signal.SIGKILL)

    def kill(self, operators):
        self.kill_nodes(self.running(operators))

    def terminate(self, operators):
        nodes = self.running(operators)
        self.signal(nodes, signal.SIGTERM)
        self.await_exits(nodes, 0)

    def cut_power(self, operators):
        """They lose all that they have not synced, and whatever their kernels kept in memory."""
        self.pause(operators)
        for operator in operators:
            (self.disks[operator].path / "unsynced").write_text("kept")
            self.disks[operator].control(EXT4_IOC_SHUTDOWN, WITHOUT_A_FLUSH)
        self.note(f"power cut {list(operators)}")
        self.kill(operators)
        for operator in operators:
            disk = self.disks[operator]
            disk.unmount()
            disk.mount()
            with suppress(FileNotFoundError):
                assert (disk.path / "unsynced").read_text() != "kept", "the power cut lost nothing"
            for witness in WITNESSES.glob("bulkhead-witness-*"):
                if bytes(disk.path) in witness.read_bytes():
                    witness.unlink()

    def back_up(self, operators):
        self.pause(operators)
        for node in self.nodes(operators):
            shutil.copytree(self.data(node), self.home(node[0]) / "backup" / node[1])
        self.resume(operators)

    def restore(self, operators):
        self.note(f"restore {list(operators)}")
        for node in self.nodes(operators):
            shutil.rmtree(self.data(node))
            shutil.move(self.home(node[0]) / "backup" / node[1], self.data(node))
        for operator in operators:
            system("sync", "--file-system", self.disks[operator].path)

    def replace_folder(self, node):
        """The folder that the node has must have taken its seat."""
        self.note(f"new folder {node}")
        shutil.rmtree(self.data(node))
        self.replacements[node] = self.replacements.get(node, 0) + 1
        self.make_folder(node, "--replaces", self.replacements[node])

    def flip_a_bit(self, node, pattern):
        """Well inside the largest file of these journals."""
        path = max(self.data(node).glob(f"{pattern}/*"), key=lambda path: path.stat().st_size)
        data = bytearray(path.read_bytes())
        data[len(data.rstrip(b"\0")) * 3 // 4] ^= 1
        self.note(f"flip a bit of {path.parent.name} at {node}")
        with open(path, "r+b") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())

    def is_ready(self, node):
        connection = http.client.HTTPConnection(self.hosts[node[0]], self.monitor_port(node), timeout=5)
        try:
            connection.request("GET", "/ready")
            return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False
        finally:
            connection.close()

    def await_ready(self, operators):
        for node in self.nodes(operators):
            await_(f"{node} is ready", lambda: self.is_ready(node))

    def remove(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        for disk in self.disks:
            disk.remove()
