"""The checker passes a correct archival and catches each planted violation."""

import ctypes
import random
import struct
from pathlib import Path

import numpy as np
import pytest

from stripeline_lab.checks.cap import ShareChange, check_cap
from stripeline_lab.checks.final_state import FinalStateChecker
from stripeline_lab.checks.reed_solomon import encode_parities
from stripeline_lab.dataset import create_value, generate_content
from stripeline_lab.inventory import InventoryScanner, corrupt_piece_file
from stripeline_lab.report import find_reclaim_times
from stripeline_lab.topology import Link
from stripeline_lab.traffic import ARCHIVAL, CUSTOMER, Traffic
from support.scripted_archival import (
    PARITY_NODES,
    RACKS,
    ScriptedArchival,
    format_frame,
    get_check_names,
)


@pytest.fixture(params=["dedicated", "packed"])
def archival(tmp_path: Path, request: pytest.FixtureRequest) -> ScriptedArchival:
    return ScriptedArchival(tmp_path, request.param == "packed")


@pytest.fixture
def packed(tmp_path: Path) -> ScriptedArchival:
    return ScriptedArchival(tmp_path, is_packed=True)


def test_correct_archival_passes(archival: ScriptedArchival) -> None:
    assert archival.run_checks() == set()
    archival.commit_stripe()
    archival.delete_spares()
    assert archival.run_checks() == set()


def test_retiring_a_piece_does_not_reclaim_a_block_whose_spare_remains(
    archival: ScriptedArchival,
) -> None:
    archival.commit_stripe()
    remaining_spare = archival.replicas[0].pop()
    archival.delete_spares()
    archival.recorder.drain_events()
    log = archival.recorder.log
    expected = find_reclaim_times(log, archival.stripes)
    assert len(expected) == 9 and log.files[remaining_spare.key].block not in expected
    archival.retire_stripe()
    archival.recorder.drain_events()
    assert find_reclaim_times(log, archival.retired_stripes) == expected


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


def test_two_listed_hot_replicas_pass_and_a_third_or_a_wrong_one_is_caught(
    archival: ScriptedArchival,
) -> None:
    archival.commit_stripe()
    hot_replicas = tuple(archival.replicas[0][1:])
    del archival.replicas[0][1:]
    archival.delete_spares()
    assert archival.run_checks() == {"orphan"}
    archival.stripes[0] = archival.stripes[0]._replace(hot_replicas=hot_replicas)
    assert archival.run_checks() == set()
    third_replica = hot_replicas[0]._replace(node="r6n5")
    third_path = archival.directories["r6n5"] / "pieces" / third_replica.file_name
    third_path.write_bytes(archival.paths[hot_replicas[0]].read_bytes())
    archival.stripes[0] = archival.stripes[0]._replace(hot_replicas=(*hot_replicas, third_replica))
    assert archival.run_checks() == {"orphan"}
    assert corrupt_piece_file(archival.paths[hot_replicas[1]], random.Random(1))
    assert archival.run_checks() == {"orphan", "stored-bytes"}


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
    assert corrupt_piece_file(archival.paths[archival.replicas[3][0]], random.Random(1))
    assert archival.run_checks() == {"stored-bytes"}


@pytest.mark.parametrize("unpinned_count, is_fatal", [(2, False), (3, True)])
def test_unpinned_pieces_of_deleted_objects_endanger_the_others(
    archival: ScriptedArchival, unpinned_count: int, is_fatal: bool
) -> None:
    archival.commit_stripe()
    archival.delete_spares()
    # Those blocks' own values, and the ones that they share with their neighbors.
    archival.delete_values(
        archival.values[:unpinned_count]
        + archival.values[10 : 10 + unpinned_count]
        + archival.values[19:]
    )
    archival.delete_pieces(copies[0] for copies in archival.replicas[:unpinned_count])
    assert archival.run_checks() == {"missing-piece"} | (
        {"two-loss-survival"} if is_fatal else set()
    )


def test_second_block_with_the_same_values_is_an_orphan(archival: ScriptedArchival) -> None:
    archival.write_block(archival.blocks[4], PARITY_NODES[:3])
    assert archival.run_checks() == {"orphan"}


def test_object_in_several_blocks_without_frames_needs_every_one(
    archival: ScriptedArchival,
) -> None:
    content = generate_content(*archival.put_value()[1:])
    for part in (content[:1001], content[1001:2995]):
        archival.write_block(part, PARITY_NODES[:3])
    assert archival.run_checks() == {"missing-replica"}
    archival.write_block(content[2995:], PARITY_NODES[:3])
    assert archival.run_checks() == set()


@pytest.mark.parametrize("copy_count, expected_checks", [(3, set()), (2, {"missing-replica"})])
def test_acknowledged_append_must_be_on_three_nodes(
    packed: ScriptedArchival, copy_count: int, expected_checks: set[str]
) -> None:
    frame = format_frame(packed.put_value())
    packed.append_bytes(packed.replicas[0][:copy_count], packed.blocks[0], frame)
    assert packed.run_checks() == expected_checks


def test_file_on_a_down_disk_is_unrepaired_until_its_block_is_replaced(
    packed: ScriptedArchival,
) -> None:
    value, deleted_value = packed.put_value(), create_value(1, "cold/deleted", 0, 3000)
    nodes = ["r4n5", "r5n5", "r6n5"]
    replicas = packed.write_block(format_frame(value) + format_frame(deleted_value), nodes)
    values = {item.tag: item for item in [*packed.values, value, deleted_value]}
    checker = FinalStateChecker(
        values, values.keys() - {deleted_value.tag}, RACKS, 4, down_disks=nodes[:1]
    )

    def count_unrepaired_files() -> int:
        state = checker.check_disks([], InventoryScanner(packed.directories).scan_disks())
        assert state.violations == []
        return state.unrepaired_file_count

    assert count_unrepaired_files() == 1
    packed.write_block(format_frame(value), PARITY_NODES[:3])
    packed.delete_pieces(replicas[1:])
    assert count_unrepaired_files() == 0


def test_bytes_after_the_committed_length_are_ignored(packed: ScriptedArchival) -> None:
    frame = format_frame(create_value(1, "cold/never-acknowledged", 0, 3000))
    packed.append_bytes(packed.replicas[0][:1], packed.blocks[0], frame + frame[:2000])
    assert packed.run_checks() == set()
    packed.commit_stripe()
    packed.delete_spares()
    assert packed.run_checks() == set()


def test_stripe_does_not_protect_a_value_after_the_committed_length(
    packed: ScriptedArchival,
) -> None:
    packed.append_bytes(packed.replicas[0], packed.blocks[0], format_frame(packed.put_value()))
    packed.commit_stripe()
    packed.delete_spares()
    assert packed.run_checks() == {"early-delete", "two-loss-survival", "missing-replica"}


@pytest.mark.parametrize(
    "deleted_count, is_retired_first, expected_checks",
    [
        (10, False, set()),
        (10, True, {"two-loss-survival"}),
        (9, False, {"two-loss-survival", "missing-replica"}),
    ],
    ids=["correct", "old-stripe-deleted-first", "live-value-dropped"],
)
def test_compaction_must_protect_every_live_value_throughout(
    packed: ScriptedArchival, deleted_count: int, is_retired_first: bool, expected_checks: set[str]
) -> None:
    packed.commit_stripe()
    packed.delete_spares()
    packed.delete_values(packed.values[10 : 10 + deleted_count])
    packed.shorten_blocks(packed.values[:10])
    steps = [packed.commit_stripe, packed.retire_stripe]
    for run_step in reversed(steps) if is_retired_first else steps:
        run_step()
    assert packed.run_checks() == expected_checks


@pytest.mark.parametrize(
    ("magic", "expected"), [(b"SHORTEN1", set()), (bytes(8), {"stored-bytes"})]
)
def test_only_a_trailer_may_follow_a_value_without_a_frame(
    archival: ScriptedArchival, magic: bytes, expected: set[str]
) -> None:
    value = archival.put_value()
    payload = generate_content(value.tag, value.size) + struct.pack("<9xI16x8s", 9, magic)
    archival.write_block(payload, PARITY_NODES[:3])
    assert archival.run_checks() == expected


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
    return Traffic(
        [Link("r0", True, "out", 10_000, link_share)],
        0,
        wire_bytes,
        np.zeros(1, int),
        wire_bytes[:, 0],
    )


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
