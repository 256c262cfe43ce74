#!/usr/bin/env python3
"""Turns each link of a package's pages that leads to a file which the package lacks into plain text. Usage: unlink.py FOLDER"""

import os
import re
import sys
from functools import partial
from pathlib import Path

LINK = re.compile(r"\[([^\[\]]*)\]\((?!\w+:)([^)\s#]+)(?:#[^)\s]*)?\)")


def within_package(root: Path, page: Path, link: re.Match[str]) -> str:
    text, target = link[1], page.parent / link[2]
    if target.exists():
        return link[0]
    return f"{text} (`{os.path.relpath(target, root)}` in the source)"


def main() -> None:
    root = Path(sys.argv[1])
    for page in root.rglob("*.md"):
        page.write_text(LINK.sub(partial(within_package, root, page), page.read_text()))


if __name__ == "__main__":
    main()
