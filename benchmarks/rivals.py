"""Runs the joint part of `lane` on the two systems that a user would otherwise pick: 7 parties, threshold 2."""
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PEERS = Path(__file__).resolve().parent / "peers"
PARTIES = 7


def figures_since(before, start):
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return {"result_ms": round(1000 * (time.monotonic() - start)), "cpu_s": round(cpu_s, 1)}


def together(command_of, folder, output):
    """Runs one process for each party. What party 0 prints goes to `output`."""
    before, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    parties = [
        subprocess.Popen(command_of(party), cwd=folder, stdout=subprocess.DEVNULL if party else output, stderr=subprocess.DEVNULL)
        for party in range(PARTIES)
    ]
    if any([party.wait() for party in parties]):
        sys.exit(f"{command_of(0)} failed")
    return figures_since(before, start)


def mp_spdz(home):
    shape, data = ["gf", "2000", "250", "2"], [sys.executable, "-B", PEERS / "lane_data.py"]
    shutil.copy(PEERS / "lane.mpc", home / "Programs" / "Source")
    for step in (["Scripts/setup-ssl.sh", str(PARTIES)], ["./compile.py", "lane", *shape], [*data, "gen", *shape, "Player-Data"]):
        subprocess.run(step, cwd=home, check=True, capture_output=True)
    options = f"-N {PARTIES} -T 2 -lg2 63 -h 127.0.0.1 -pn 14200 lane-{'-'.join(shape)}".split()
    with tempfile.NamedTemporaryFile() as output:
        figures = together(lambda party: ["./sy-shamir-party.x", "-p", str(party), *options], home, output)
        subprocess.run([*data, "check", *shape, output.name], check=True, stdout=subprocess.DEVNULL)
    return figures


def mpyc(python, auctions):
    options = ["-B", "lane_mpyc.py", "bit", str(auctions), "100", f"-M{PARTIES}", "-T2"]
    with tempfile.TemporaryFile() as output:
        figures = together(lambda party: [python, *options, f"-I{party}"], PEERS, output)
        output.seek(0)
        if f"{auctions}/{auctions} correct".encode() not in output.read():
            sys.exit("MPyC's results are wrong")
    return figures
