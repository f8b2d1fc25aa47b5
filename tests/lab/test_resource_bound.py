"""The resource bound on clusters whose optimum is known, and the generated clusters."""

import itertools
import tomllib
from pathlib import Path
from typing import Any

import pytest

from stripeline_lab.bound import PlacedBlock
from stripeline_lab.cluster_generator import generate_cluster_scenario
from stripeline_lab.errors import LabError
from stripeline_lab.resource_bound import compute_resource_bound
from stripeline_lab.scenario import load_scenario
from stripeline_lab.toml_table import format_toml
from support.lab import run_lab

MEGABYTE = 10**6
# Each uplink's cap is 1 MB/s.
RACKS = {"count": 8, "nodes_per_rack": 4, "node_mbit_s": 1e6, "uplink_mbit_s": 16}
SLOW_RACKS = RACKS | {"uplink_mbit_s": 0.16}


def place_blocks(rack_indexes: range, rack_count: int, size: int = MEGABYTE) -> list[PlacedBlock]:
    """Returns ten blocks for each set of `rack_count` racks."""
    return 10 * [
        PlacedBlock(size, tuple(f"r{index}" for index in indexes))
        for indexes in itertools.combinations(rack_indexes, rack_count)
    ]


def compute_bound(
    directory: Path, racks: list[dict[str, Any]], blocks: list[PlacedBlock], *overrides: str
) -> float:
    document = {
        "racks": racks,
        "data": {"cold_size": "1GB", "block_sizes": [["1MB", 1]]},
        "archive": {"link_share": 0.5},
    }
    (directory / "scenario.toml").write_text(format_toml(document))
    return compute_resource_bound(load_scenario(directory / "scenario.toml", overrides), blocks)


@pytest.mark.parametrize(
    "replica_rack_count, max_pieces_per_rack, crossings_per_block",
    [
        (3, 4, 0.2),  # Two core racks.
        (2, 4, 0.3),  # One core rack.
        (2, 2, 0.3),  # It keeps one block, and the other nine stay in other racks.
    ],
)
def test_equal_racks_give_the_known_crossings(
    tmp_path: Path, replica_rack_count: int, max_pieces_per_rack: int, crossings_per_block: float
) -> None:
    blocks = place_blocks(range(8), replica_rack_count)
    bound_s = compute_bound(
        tmp_path, [RACKS], blocks, f"archive.max_pieces_per_rack={max_pieces_per_rack}"
    )
    assert bound_s == pytest.approx(crossings_per_block * len(blocks) / 8)


def test_missing_slots_force_pieces_into_slow_racks(tmp_path: Path) -> None:
    racks = [RACKS | {"count": 6}, SLOW_RACKS | {"count": 2}]
    blocks = place_blocks(range(6), 3)
    bound_s = compute_bound(tmp_path, racks, blocks, "archive.max_pieces_per_rack=2")
    assert bound_s == pytest.approx(2 * len(blocks) / 10 / 0.02)
    with pytest.raises(LabError, match="no solution"):
        compute_bound(tmp_path, racks, blocks, "archive.max_pieces_per_rack=1")


def test_customer_reads_take_the_rate_of_the_only_holders(tmp_path: Path) -> None:
    racks = [SLOW_RACKS | {"count": 3}, RACKS]
    blocks = place_blocks(range(3), 3)
    assert compute_bound(tmp_path, racks, blocks) == pytest.approx(0.2 * 10 / 0.03)
    # They leave a quarter of the three uplinks, half of the cap.
    reads = 'reads={mbit_s=0.36, sizes=[["1KiB", 1]]}'
    assert compute_bound(tmp_path, racks, blocks, reads) == pytest.approx(0.2 * 10 / 0.015)


def test_parities_are_as_long_as_the_longest_block(tmp_path: Path) -> None:
    racks = [RACKS | {"node_mbit_s": 0.16}]
    blocks = place_blocks(range(3), 3, size=1000)[:9] + place_blocks(range(3), 3)[:1]
    assert compute_bound(tmp_path, racks, blocks) == pytest.approx(4 / (32 * 0.01))


def test_disks_read_each_block_once_and_write_and_read_each_parity(tmp_path: Path) -> None:
    racks = [RACKS | {"uplink_mbit_s": 1e6, "disk_access_ms": 10, "disk_mbyte_s": 25}]
    blocks = place_blocks(range(8), 3)
    assert compute_bound(tmp_path, racks, blocks) == pytest.approx(
        1.8 * len(blocks) * (0.01 + 0.04) / (32 * 0.5)
    )


def test_generated_clusters_parse_and_cover_the_range(tmp_path: Path) -> None:
    scenarios = []
    for seed in range(200):
        (tmp_path / "cluster.toml").write_text(format_toml(generate_cluster_scenario(seed, 300)))
        scenarios.append(load_scenario(tmp_path / "cluster.toml"))
    rack_counts = [len(scenario.racks) for scenario in scenarios]
    assert min(rack_counts) == 4 and max(rack_counts) > 200
    assert {scenario.archive.max_pieces_per_rack for scenario in scenarios} == {1, 2, 3, 4}
    kinds = {fault.kind for scenario in scenarios for fault in scenario.faults}
    assert {"kill", "slow-link", "disk-fail", "disk-hang", "disk-slow"} <= kinds


def test_survey_finds_the_model_above_the_bound(tmp_path: Path) -> None:
    result = run_lab(
        "survey", "--first-seed=2", "--count=1", "--max-racks=12", "--directory", tmp_path
    )
    assert result.returncode == 0, result.stdout + result.stderr
    ratios = [float(line.split("|")[3]) for line in result.stdout.splitlines()[2:-1]]
    assert len(ratios) == 1 and min(ratios) >= 1
    assert tomllib.loads((tmp_path / "cluster-2.toml").read_text())["seed"] == 2
