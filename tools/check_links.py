"""Fails if a Markdown file links to a file or heading of this repository that does not exist."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(path: Path) -> list[str]:
    broken_links = []
    for name, anchor in re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", path.read_text()):
        target = path.parent / name if name else path
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{path.relative_to(ROOT)}: broken link: {name}#{anchor}")
    return broken_links


def main() -> None:
    paths = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/**/README.md")]
    sys.exit("\n".join(link for path in paths for link in list_broken_links(path)) or None)


if __name__ == "__main__":
    main()
