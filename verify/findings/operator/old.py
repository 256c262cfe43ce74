"""A cluster that an earlier release wrote, from verify/formats/12."""

import glob
import os
import re
import shutil
import subprocess
from pathlib import Path

from ops import ALL


def unpack(s, name):
    subprocess.run(["tar", "xf", s.checkout / f"verify/formats/12/{name}.tar.xz"], check=True)
    subprocess.run("mv site/* .", shell=True, check=True)
    for n in ALL:
        os.makedirs(f"office-{n}")
        shutil.copy("admin.key", f"office-{n}")
        s.workers[n] = list(range(len(glob.glob(f"operator-{n}/worker-*"))))


def step(s, n, *words):
    return s.attempt("refound", *words, *s.config(n))


def agree(s, who=ALL):
    for n in who:
        s.refound(n, "report")
    [plan] = re.findall(r"(?m)^plan (\w+)", s.refound(who[0], "plan"))
    for n in who:
        s.refound(n, "sign", plan)
    return plan


def flip(path):
    data = bytearray(Path(path).read_bytes())
    data[4096 + 20] ^= 1
    Path(path).write_bytes(data)
