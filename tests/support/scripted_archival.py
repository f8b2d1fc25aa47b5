"""Piece files that the tests of the lab's checker write and delete step by step."""

import math
import struct
from collections.abc import Iterable
from pathlib import Path

from stripeline_lab.admin import Stripe, StripePiece
from stripeline_lab.checks import Violation
from stripeline_lab.checks.final_state import FinalStateChecker
from stripeline_lab.checks.reed_solomon import encode_parities
from stripeline_lab.checks.survival import (
    check_survival,
    compute_live_intervals,
    resolve_stripes,
)
from stripeline_lab.dataset import Value, create_value, generate_content
from stripeline_lab.file_events import FileEventRecorder
from stripeline_lab.history import ABSENT, Operation
from stripeline_lab.inventory import InventoryScanner

RACKS = {f"r{rack}n{node}": f"r{rack}" for rack in range(7) for node in range(6)}
MAGIC = b"STRPLINE"
PARITY_NODES = ("r0n5", "r1n5", "r2n5", "r3n5")


def format_version_1(block_id: bytes, payload: bytes) -> bytes:
    return payload + bytes(20) + struct.pack("<16sQIII8s", block_id, len(payload), 0, 1, 0, MAGIC)


def format_version_2(block_id: bytes, payload: bytes) -> bytes:
    cells = [bytes(12) + payload[start : start + 4096] for start in range(0, len(payload), 4096)]
    return b"".join([struct.pack("<8sI16x16s4x", MAGIC, 2, block_id), *cells])


def format_frame(value: Value, start: int = 0, end: int | None = None) -> bytes:
    content = generate_content(value.tag, value.size)[start:end]
    bucket, _, key = value.key.encode().partition(b"/")
    header = struct.pack("<4sIQ8xQ12xHH", b"SLF1", len(content), start, value.tag, 4, len(key))
    return header + bucket + key + bytes(4) + content


class ScriptedArchival:
    """Real piece files of ten blocks, archived step by step while file events are recorded.

    A packed block holds a small value, and the ends of two values that it shares with others.
    """

    def __init__(self, root: Path, is_packed: bool) -> None:
        self.directories = {node: root / node for node in RACKS}
        for directory in self.directories.values():
            (directory / "pieces").mkdir(parents=True)
            (directory / "incoming").mkdir()
        self.format_file = format_version_2 if is_packed else format_version_1
        self.paths: dict[StripePiece, Path] = {}
        self.values = [
            create_value(1, f"cold/{index}", 0, 5000 + 63 * index)
            for index in range(20 if is_packed else 10)
        ]
        self.blocks = [generate_content(value.tag, value.size) for value in self.values]
        if is_packed:
            # The cuts include ranges too short to identify.
            cuts = [1, 7, 22, 23, 999, 4096, -1, -15, -22, -23]
            shared = self.values[10:]
            self.blocks = [
                format_frame(shared[index - 1], start=cuts[index - 1] % shared[index - 1].size)
                + format_frame(self.values[index])
                + format_frame(shared[index], end=cuts[index])
                for index in range(10)
            ]
        self.replicas = [
            self.write_block(
                block, [f"r{(index + copy) % 7}n{index // 7 + 2 * bool(copy)}" for copy in range(3)]
            )
            for index, block in enumerate(self.blocks)
        ]
        self.stripes: list[Stripe] = []
        self.retired_stripes: list[Stripe] = []
        self.history: list[Operation] = []
        self.recorder = FileEventRecorder(self.directories)

    def write_block(self, payload: bytes, nodes: Iterable[str]) -> list[StripePiece]:
        content = self.format_file(len(self.paths).to_bytes(16, "big"), payload)
        pieces = []
        for node in nodes:
            piece = StripePiece(node, f"{len(self.paths):032x}", len(payload))
            subdirectory = "00" if self.format_file is format_version_2 else ""
            self.paths[piece] = self.directories[node] / "pieces" / subdirectory / piece.file_name
            self.paths[piece].parent.mkdir(exist_ok=True)
            path = self.directories[node] / "incoming" / piece.file_name
            path.write_bytes(content)
            path.rename(self.paths[piece])
            pieces.append(piece)
        return pieces

    def append_bytes(self, pieces: Iterable[StripePiece], block: bytes, content: bytes) -> None:
        old_size = len(format_version_2(bytes(16), block))
        for piece in pieces:
            with self.paths[piece].open("ab") as file:
                file.write(format_version_2(bytes(16), block + content)[old_size:])

    def put_value(self) -> Value:
        value = create_value(1, "cold/new", 0, 3000)
        self.history.append(Operation("put", *value, 1, 1, 2))
        return value

    def delete_values(self, values: Iterable[Value]) -> None:
        self.history += [Operation("delete", value.key, ABSENT, 0, 1, 1, 2) for value in values]

    def delete_pieces(self, pieces: Iterable[StripePiece]) -> None:
        self.recorder.drain_events()
        for piece in pieces:
            self.paths[piece].unlink()

    def commit_stripe(
        self, parity_nodes: Iterable[str] = PARITY_NODES, parities: list[bytes] | None = None
    ) -> None:
        parity_pieces = [
            self.write_block(parity, [node])[0]
            for node, parity in zip(parity_nodes, parities or encode_parities(self.blocks))
        ]
        self.stripes.append(Stripe("s", (*(copies[0] for copies in self.replicas), *parity_pieces)))

    def delete_spares(self) -> None:
        self.delete_pieces(
            spare for copies in self.replicas for spare in copies[1:] if self.paths[spare].exists()
        )

    def shorten_blocks(self, kept_values: list[Value]) -> None:
        """Each holder writes a new block with one frame, as compaction does."""
        self.blocks = [format_frame(value) for value in kept_values]
        self.replicas = [
            self.write_block(block, [copies[0].node])
            for block, copies in zip(self.blocks, self.replicas)
        ]

    def retire_stripe(self) -> None:
        self.retired_stripes.append(self.stripes.pop(0))
        self.delete_pieces(self.retired_stripes[-1].pieces)

    def run_checks(self) -> set[str]:
        self.recorder.drain_events()
        log = self.recorder.log
        live_intervals = compute_live_intervals(self.values, self.history)
        values = {value.tag: value for value in live_intervals}
        current_tags = {value.tag for value, (_, end) in live_intervals.items() if end == math.inf}
        state = FinalStateChecker(values, current_tags, RACKS, 4).check_disks(
            self.stripes, InventoryScanner(self.directories).scan_disks()
        )
        stripes = resolve_stripes(self.stripes + self.retired_stripes, log.files)
        return get_check_names(
            state.violations + check_survival(log, stripes, live_intervals, RACKS)
        )


def get_check_names(violations: Iterable[Violation]) -> set[str]:
    return {violation.check for violation in violations}
