"""Checks that the includes below src/ point one way.

A layer may include only the layers before it in CMakeLists.txt, no role may include another, and
the layers before `config` may include nothing that does I/O.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROLES = {"meta", "node", "gateway", "archiver"}
FIRST_IO_LAYER = "config"
IO_HEADER = re.compile(r"boost/(asio|beast)|rocksdb/|grpc|spdlog/|fstream|filesystem|sys/socket")
INCLUDE = re.compile(r'^#include [<"]([^>"]+)[>"]', re.MULTILINE)


def read_layers(root: Path) -> list[str]:
    match = re.search(r"foreach\(layer ([^)]+)\)", (root / "CMakeLists.txt").read_text())
    if match is None:
        raise SystemExit("CMakeLists.txt has no foreach(layer ...) list")
    return match[1].split()


def find_violation(layers: list[str], layer: str, header: str) -> str | None:
    target = header.split("/")[0]
    if target in layers and layers.index(target) > layers.index(layer):
        return f"{target} is a later layer than {layer}"
    if {layer, target} <= ROLES and layer != target:
        return "roles share only proto/ and client/"
    if layers.index(layer) < layers.index(FIRST_IO_LAYER) and IO_HEADER.search(header):
        return f"{layer} must be free of I/O"
    return None


def list_violations(root: Path) -> Iterator[str]:
    layers = read_layers(root)
    for path in sorted((root / "src").rglob("*")):
        if path.suffix not in (".h", ".cc") or re.search(r"_test(_support)?$", path.stem):
            continue
        layer = path.relative_to(root / "src").parts[0]
        for header in INCLUDE.findall(path.read_text()):
            if cause := find_violation(layers, layer, header):
                yield f"{path.relative_to(root)}: includes {header}: {cause}"


if __name__ == "__main__":
    sys.exit("\n".join(list_violations(Path(__file__).resolve().parents[1])) or None)
