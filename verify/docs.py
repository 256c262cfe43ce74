#!/usr/bin/env python3
"""Checks the manual's links, and the labels of the protocol's rules, in the checkout or in a given folder.

Every link in a Markdown file must lead to a file, and to a heading that it has. The journal is
exempt, since it speaks of the past. No two rules may have one label, and a module that cites rules
must name a page that has one of them.
"""

import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(sys.argv[1]).resolve() if sys.argv[1:] else Path(__file__).resolve().parents[1]
SKIPPED = {"journal", "node_modules", "target"}
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
LABEL = r"[A-Z]{1,2}\d+"
CITATION = re.compile(rf"[Rr]ules? ((?:{LABEL}|, | and | to )+) of `(docs/[\w/]+\.md)`")


def files(folder: Path, suffix: str) -> Iterator[Path]:
    for path in sorted(folder.iterdir()):
        if path.suffix == suffix:
            yield path
        elif path.is_dir() and path.name not in SKIPPED and not path.name.startswith("."):
            yield from files(path, suffix)


def prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text())


def anchors(page: Path) -> set[str]:
    """The names that GitHub gives to a page's headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def broken_links() -> Iterator[str]:
    for page in files(ROOT, ".md"):
        text = re.sub(r"`[^`\n]*`", "", prose(page))
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", text):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
                yield f"{page.relative_to(ROOT)}: {link} leads nowhere"


def wrong_labels() -> Iterator[str]:
    pages = [ROOT / "docs/protocol.md", *files(ROOT / "docs/protocol", ".md")]
    rules = {page: re.findall(rf"^- \*\*({LABEL})\.", prose(page), re.MULTILINE) for page in pages}
    counts = Counter(label for labels in rules.values() for label in labels)
    yield from (f"{count} rules have the label {label}" for label, count in counts.items() if count > 1)
    for module in files(ROOT, ".rs"):
        unwrapped = re.sub(r"\n *//[/!]", "", module.read_text())
        for cited, page_name in CITATION.findall(unwrapped):
            labels = set(re.findall(LABEL, cited))
            if not labels <= counts.keys() or labels.isdisjoint(rules.get(ROOT / page_name, [])):
                yield f"{module.relative_to(ROOT)}: {page_name} lacks {cited}"


if __name__ == "__main__":
    sys.exit("\n".join([*broken_links(), *wrong_labels()]) or None)
