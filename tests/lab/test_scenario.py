"""Scenario parsing, generated data and the uplink bound."""

import re
import tomllib
from pathlib import Path

import pytest

from stripeline_lab.bound import PlacedBlock, compute_fixed_stripe_bound, compute_locality_bound
from stripeline_lab.commands.generate_command import generate_scenario
from stripeline_lab.dataset import create_dataset, decode_tag, generate_content, identify_content
from stripeline_lab.errors import LabError
from stripeline_lab.faults import plan_faults
from stripeline_lab.scenario import FAULT_ROLES, load_scenario
from stripeline_lab.skew import compute_placement_weights
from stripeline_lab.topology import format_topology, list_hosts

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
FAULTS_PATH = SCENARIO_DIRECTORY / "lab-faults.toml"


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*.toml")), ids=lambda p: p.stem)
def test_every_scenario_parses(path: Path) -> None:
    assert load_scenario(path).name == path.stem


@pytest.mark.parametrize(
    "override, cause",
    [
        ("sede=3", "sede: unknown key"),
        ("racks.1.uplink=3", "racks.1.uplink: unknown key"),
        ("racks.0.node_mbit_s=0", "racks.0.node_mbit_s: expected a value above 0"),
        ("racks.0.count=true", "racks.0.count: expected int"),
        ("racks.7.count=1", "no such table or index"),
        ("racks=[]", "expected at least one [[racks]] table"),
        ("archive.link_share=1.5", "archive.link_share: expected a finite value in [0, 1]"),
        ("archive.max_pieces_per_rack=5", "expected a value in [1, 4]"),
        ("data.cold_size=plenty", "data.cold_size: expected a size"),
        ('data.block_sizes=[["2MiB..1MiB", 1]]', "minimum <= maximum"),
        ("data.placement=one-rack", "expected one of two-rack"),
        ("faults.0.target=node:r99n0", "unknown target"),
        ("faults.0.target=meta:any", "kind=corrupt applies to node, rack, disk only"),
        ("racks.0.disk_access_ms=8", "racks.0.disk_mbyte_s: required key is missing"),
        ("faults.0.kind=disk-slow", "disk-slow needs disk_access_ms"),
        ('data.object_sizes=[["1MiB", 1]]', "expected either block_sizes or object_sizes"),
        ("data.max_block_size=1MiB", "applies to object_sizes only"),
        ("faults.0.factor=0.5", "faults.0.factor: unknown key"),
    ],
)
def test_bad_scenario_names_the_cause(override: str, cause: str) -> None:
    with pytest.raises(LabError, match=re.escape(cause)):
        load_scenario(FAULTS_PATH, [override])


def test_bom_and_crlf_give_the_same_scenario(tmp_path: Path) -> None:
    path = tmp_path / "scenario.toml"
    path.write_bytes(b"\xef\xbb\xbf" + FAULTS_PATH.read_bytes().replace(b"\n", b"\r\n"))
    assert load_scenario(path) == load_scenario(FAULTS_PATH)


def test_generated_scenarios_parse_and_damage_at_most_two_nodes(tmp_path: Path) -> None:
    kinds = set()
    for seed in range(50):
        (tmp_path / "generated.toml").write_text(generate_scenario(seed))
        scenario = load_scenario(tmp_path / "generated.toml")
        kinds |= {fault.kind for fault, _ in plan_faults(scenario, list_hosts(scenario))}
        damage = [
            fault for fault in scenario.faults if fault.kind in ("wipe", "rollback", "corrupt")
        ]
        assert sum(fault.count for fault in damage if fault.role == "node") <= 2
        assert "rack" not in {fault.role for fault in damage}
    assert kinds == FAULT_ROLES.keys() - {"disk-fail", "disk-hang", "disk-slow", "throttle"}


def test_scale_shrinks_data_and_rates_together() -> None:
    full, half = load_scenario(FAULTS_PATH), load_scenario(FAULTS_PATH, scale=0.5)
    assert half.data.cold_bytes * 2 == full.data.cold_bytes
    assert half.racks[0].uplink_bytes_per_s * 2 == full.racks[0].uplink_bytes_per_s
    assert half.data.object_sizes == full.data.object_sizes


def test_seed_fixes_data_weights_and_fault_targets() -> None:
    def derive_inputs(seed: int) -> list[object]:
        scenario = load_scenario(FAULTS_PATH, [f"seed={seed}"], scale=0.01)
        return [
            create_dataset(scenario),
            compute_placement_weights(scenario),
            plan_faults(scenario, list_hosts(scenario)),
        ]

    assert derive_inputs(1) == derive_inputs(1)
    assert all(left != right for left, right in zip(derive_inputs(1), derive_inputs(2)))


def test_slow_first_skew_favours_slow_racks_in_the_topology_file() -> None:
    scenario = load_scenario(
        FAULTS_PATH, ["data.node_skew=0", "data.rack_skew=1", "data.rack_skew_order=slow-first"]
    )
    directories = {disk: Path(disk) for host in list_hosts(scenario) for disk in host.list_disks()}
    topology = tomllib.loads(
        format_topology(scenario, list_hosts(scenario), directories, ["archive.pacing=false"])
    )
    heaviest_nodes = sorted(topology["nodes"], key=lambda node: -node["placement_weight"])[:20]
    assert {node["rack"] for node in heaviest_nodes} == {"r16", "r17", "r18", "r19"}
    assert topology["archive"]["pacing"] is False


def test_any_range_equals_the_slice_of_the_value() -> None:
    tag = 0x1234567890ABCDEF
    content = generate_content(tag, 70_001)
    assert (len(content), decode_tag(content)) == (70_001, tag)
    for offset, length in [(0, 1), (3, 5), (7, 9), (4093, 65_908)]:
        assert generate_content(tag, length, offset) == content[offset : offset + length]
    for offset in [*range(20), 69_000]:
        assert identify_content(content[offset : offset + 23]) == (tag, offset)
    assert identify_content(bytes(23)) is identify_content(bytes(range(23))) is None


CAPS = {"slow1": 1.0, "slow2": 1.0, "fast": 100.0}


def test_locality_bound_is_set_by_blocks_that_exist_only_in_slow_racks() -> None:
    exclusive = PlacedBlock(1000, ("slow1", "slow2", "slow2"))
    shared, spread = PlacedBlock(1000, ("slow1", "fast", "fast")), PlacedBlock(1000, tuple(CAPS))
    assert compute_locality_bound([exclusive, spread], CAPS) == pytest.approx(0.3 * 1000 / 2)
    assert compute_locality_bound([shared, spread], CAPS) == pytest.approx((0.3 + 0.2) * 1000 / 102)


def test_fixed_stripe_bound_counts_missing_bytes_and_three_parities() -> None:
    members = [
        PlacedBlock(100, ("slow1", "fast")),
        PlacedBlock(300, ("slow2", "fast")),
        PlacedBlock(50, ("slow2",)),
    ]
    assert compute_fixed_stripe_bound([members], CAPS) == pytest.approx((50 + 3 * 300) / 102)
