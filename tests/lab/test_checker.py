"""The checker passes a correct archival and catches each planted violation."""

import ctypes
import random
import struct
from collections.abc import Iterable
from pathlib import Path

import numpy as np
import pytest

from stripeline_lab.admin import Stripe, StripePiece
from stripeline_lab.checks import Violation
from stripeline_lab.checks.cap import ShareChange, check_cap
from stripeline_lab.checks.final_state import FinalStateChecker
from stripeline_lab.checks.reed_solomon import encode_parities
from stripeline_lab.checks.survival import (
    check_survival,
    compute_live_intervals,
    resolve_stripe_tags,
)
from stripeline_lab.dataset import create_value, generate_content
from stripeline_lab.file_events import FileEventRecorder
from stripeline_lab.history import ABSENT, Operation
from stripeline_lab.inventory import InventoryScanner
from stripeline_lab.piece_file import corrupt_piece_file
from stripeline_lab.topology import Link
from stripeline_lab.traffic import ARCHIVAL, CUSTOMER, Traffic

RACKS = {f"r{rack}n{node}": f"r{rack}" for rack in range(7) for node in range(6)}
PARITY_NODES = ("r0n5", "r1n5", "r2n5", "r3n5")


class ScriptedArchival:
    """Real piece files of ten values, archived step by step while file events are recorded."""

    def __init__(self, root: Path) -> None:
        self.directories = {node: root / node for node in RACKS}
        for directory in self.directories.values():
            (directory / "pieces").mkdir(parents=True)
            (directory / "incoming").mkdir()
        self.file_count = 0
        self.values = [
            create_value(1, f"cold/{index}", 0, 1000 + 63 * index) for index in range(10)
        ]
        self.blocks = [generate_content(value.tag, value.size) for value in self.values]
        self.replicas = [
            [
                self.write_piece(f"r{(index + copy) % 7}n{index // 7 + 2 * bool(copy)}", block)
                for copy in range(3)
            ]
            for index, block in enumerate(self.blocks)
        ]
        self.stripes: list[Stripe] = []
        self.history: list[Operation] = []
        self.recorder = FileEventRecorder(self.directories)

    def get_path(self, piece: StripePiece) -> Path:
        return self.directories[piece.node] / "pieces" / piece.file_name

    def write_piece(self, node: str, payload: bytes) -> StripePiece:
        self.file_count += 1
        piece = StripePiece(node, f"{self.file_count:032x}")
        path = self.directories[node] / "incoming" / piece.file_name
        path.write_bytes(
            payload + bytes(36) + struct.pack("<QIII8s", len(payload), 0, 1, 0, b"STRPLINE")
        )
        path.rename(self.get_path(piece))
        return piece

    def delete_pieces(self, pieces: Iterable[StripePiece]) -> None:
        self.recorder.drain_events()
        for piece in pieces:
            self.get_path(piece).unlink()

    def commit_stripe(
        self, parity_nodes: Iterable[str] = PARITY_NODES, parities: list[bytes] | None = None
    ) -> None:
        parity_pieces = map(
            self.write_piece, parity_nodes, parities or encode_parities(self.blocks)
        )
        self.stripes.append(Stripe("s", (*(copies[0] for copies in self.replicas), *parity_pieces)))

    def delete_spares(self) -> None:
        self.delete_pieces(
            spare
            for copies in self.replicas
            for spare in copies[1:]
            if self.get_path(spare).exists()
        )

    def run_checks(self) -> set[str]:
        self.recorder.drain_events()
        events = self.recorder.events
        values = {value.tag: value for value in self.values}
        deleted_keys = {operation.key for operation in self.history}
        current_tags = {value.tag for value in self.values if value.key not in deleted_keys}
        state = FinalStateChecker(values, current_tags, RACKS, 4).check_disks(
            self.stripes, InventoryScanner(self.directories).scan_disks()
        )
        return get_check_names(
            state.violations
            + check_survival(
                events,
                resolve_stripe_tags(self.stripes, events),
                compute_live_intervals(self.values, self.history),
                RACKS,
            )
        )


def get_check_names(violations: Iterable[Violation]) -> set[str]:
    return {violation.check for violation in violations}


@pytest.fixture
def archival(tmp_path: Path) -> ScriptedArchival:
    return ScriptedArchival(tmp_path)


def test_correct_archival_passes(archival: ScriptedArchival) -> None:
    assert archival.run_checks() == set()
    archival.commit_stripe()
    archival.delete_spares()
    assert archival.run_checks() == set()


def test_early_delete_is_caught_although_the_final_state_is_correct(
    archival: ScriptedArchival,
) -> None:
    archival.delete_pieces([archival.replicas[4][2]])
    archival.commit_stripe()
    archival.delete_spares()
    assert archival.run_checks() == {"early-delete", "two-loss-survival"}


def test_delete_without_commit_is_caught(archival: ScriptedArchival) -> None:
    archival.commit_stripe()
    archival.delete_spares()
    archival.stripes.clear()
    assert {"early-delete", "missing-replica", "orphan"} <= archival.run_checks()


def test_one_wrong_parity_byte_is_caught(archival: ScriptedArchival) -> None:
    parities = encode_parities(archival.blocks)
    parities[2] = parities[2][:-1] + bytes([parities[2][-1] ^ 1])
    archival.commit_stripe(parities=parities)
    archival.delete_spares()
    assert archival.run_checks() == {"parity"}


def test_two_parities_in_one_rack_are_caught(archival: ScriptedArchival) -> None:
    archival.commit_stripe(("r3n4", "r3n5", "r4n5", "r5n5"))
    archival.delete_spares()
    assert archival.run_checks() == {"placement", "early-delete"}


def test_two_pieces_on_one_node_are_caught(archival: ScriptedArchival) -> None:
    archival.commit_stripe((archival.replicas[0][0].node, *PARITY_NODES[1:]))
    archival.delete_spares()
    assert archival.run_checks() == {"placement"}


def test_remaining_spare_is_an_orphan(archival: ScriptedArchival) -> None:
    archival.commit_stripe()
    assert archival.run_checks() == {"orphan"}


def test_extra_replica_in_a_compacting_stripe_is_an_unfinished_compaction(
    archival: ScriptedArchival,
) -> None:
    archival.commit_stripe()
    archival.stripes[0] = archival.stripes[0]._replace(is_compacting=True)
    assert archival.run_checks() == {"unfinished-compaction"}


def test_unfinished_file_is_an_orphan(archival: ScriptedArchival) -> None:
    (archival.directories["r0n0"] / "incoming" / ("f" * 32)).write_bytes(b"partial")
    assert archival.run_checks() == {"orphan"}


def test_corrupt_kept_replica_is_caught(archival: ScriptedArchival) -> None:
    archival.commit_stripe()
    archival.delete_spares()
    assert corrupt_piece_file(archival.get_path(archival.replicas[3][0]), random.Random(1))
    assert archival.run_checks() == {"stored-bytes"}


@pytest.mark.parametrize("unpinned_count, is_fatal", [(2, False), (3, True)])
def test_unpinned_pieces_of_deleted_objects_endanger_the_others(
    archival: ScriptedArchival, unpinned_count: int, is_fatal: bool
) -> None:
    archival.commit_stripe()
    archival.delete_spares()
    archival.history = [
        Operation("delete", value.key, ABSENT, 0, 1, 1, 2)
        for value in archival.values[:unpinned_count]
    ]
    archival.delete_pieces(copies[0] for copies in archival.replicas[:unpinned_count])
    assert archival.run_checks() == {"missing-piece"} | (
        {"two-loss-survival"} if is_fatal else set()
    )


def test_reference_encoder_matches_isa_l() -> None:
    isal = ctypes.CDLL("libisal.so.2")
    length = 999
    blocks = [random.Random(index).randbytes(length) for index in range(10)]
    matrix, tables = ctypes.create_string_buffer(140), ctypes.create_string_buffer(32 * 40)
    outputs = [ctypes.create_string_buffer(length) for _ in range(4)]
    isal.gf_gen_cauchy1_matrix(matrix, 14, 10)
    isal.ec_init_tables(10, 4, matrix.raw[100:], tables)
    isal.ec_encode_data(
        length,
        10,
        4,
        tables,
        (ctypes.c_char_p * 10)(*blocks),
        (ctypes.c_void_p * 4)(*map(ctypes.addressof, outputs)),
    )
    assert encode_parities(blocks) == [output.raw for output in outputs]


def create_traffic(interval_bytes: list[int], link_share: float | None = None) -> Traffic:
    """Returns traffic on one link of 10,000 bytes/s, which customers also fill."""
    wire_bytes = np.zeros((len(interval_bytes), 3, 1), np.uint32)
    wire_bytes[:, ARCHIVAL, 0] = interval_bytes
    wire_bytes[:, CUSTOMER, 0] = 700
    return Traffic([Link("r0", True, "out", 10_000, link_share)], 0, wire_bytes, np.zeros(1, int))


def test_traffic_at_the_cap_passes() -> None:
    result = check_cap(create_traffic([300] * 50), 0.3, [], 0)
    assert (result.peak_ratio, result.violations) == (1.0, [])


def test_burst_across_two_calendar_seconds_is_caught() -> None:
    result = check_cap(create_traffic([0] * 9 + [2000, 1300] + [0] * 20), 0.3, [], 0)
    assert result.peak_ratio == pytest.approx(1.1)
    assert get_check_names(result.violations) == {"cap"}


def test_rack_share_overrides_the_cluster_share() -> None:
    assert check_cap(create_traffic([300] * 50, 0.2), 0.3, [], 0).peak_ratio == pytest.approx(1.5)


@pytest.mark.parametrize("slowdown_interval, is_violation", [(50, False), (52, True)])
def test_lowered_share_must_hold_after_two_seconds(
    slowdown_interval: int, is_violation: bool
) -> None:
    traffic = create_traffic([300] * slowdown_interval + [100] * 30)
    assert bool(check_cap(traffic, 0.3, [ShareChange(3.0, 0.1)], 0).violations) == is_violation
