"""The resource bound: a lower bound that knows rack slots, padding, customers and disks.

It is a linear program over the real placement (docs/lab.md). Racks are merged into a few groups
and blocks into types by the groups of their replicas, which only relaxes the problem. Bytes are
counted as fractions of the batch.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Hashable, Sequence

from .bound import PlacedBlock
from .checks.reed_solomon import DATA_COUNT, PARITY_COUNT
from .dataset import compute_mean_size
from .errors import LabError
from .linear_program import LinearProgram
from .scenario import Rack, Scenario

_GROUP_COUNT = 7
# The least that leaves a set of racks for each byte that exists only there. With replicas in
# fewer than three racks, it takes recombination (journal/recombination.md).
_OUTFLOW_WEIGHT = 0.2

_Term = tuple[Hashable, float]


def _group_racks(racks: Sequence[Rack], blocks: Sequence[PlacedBlock]) -> list[list[Rack]]:
    """Groups equal racks, then halves the groups whose racks differ most in what they hold."""
    replica_counts = Counter(rack for block in blocks for rack in block.racks)
    kinds = defaultdict(list)
    for rack in sorted(racks, key=lambda rack: replica_counts[rack.name]):
        rates = (rack.uplink_bytes_per_s, rack.node_bytes_per_s, rack.link_share)
        kinds[rates, len(rack.node_names), rack.disks_per_node, rack.disk_model].append(rack)

    def get_spread(group: list[Rack]) -> float:
        difference = replica_counts[group[-1].name] - replica_counts[group[0].name]
        return difference / group[0].uplink_bytes_per_s

    groups = list(kinds.values())
    while len(groups) < _GROUP_COUNT and get_spread(group := max(groups, key=get_spread)) > 0:
        groups.remove(group)
        groups += [group[: len(group) // 2], group[len(group) // 2 :]]
    return groups


def _compute_padding(blocks: Sequence[PlacedBlock]) -> float:
    """Returns the least length of a parity over that of a mean block: stripes sorted by size."""
    sizes = sorted((block.size for block in blocks), reverse=True)
    del sizes[: len(sizes) % DATA_COUNT]
    return DATA_COUNT * sum(sizes[::DATA_COUNT]) / sum(sizes)


def _compute_shared_fraction(blocks: Sequence[PlacedBlock], rack_count: int) -> float:
    """Returns the most of the batch that can be in stripes that `rack_count` racks hold whole."""
    sizes = defaultdict(list)
    for block in blocks:
        for racks in itertools.combinations(sorted(set(block.racks)), rack_count):
            sizes[racks].append(block.size)
    shared_bytes = sum(sum(sorted(items)[len(items) % DATA_COUNT :]) for items in sizes.values())
    return shared_bytes / sum(block.size for block in blocks)


class _BoundProgram:
    """A core rack holds all ten blocks of a stripe. Stripes are told apart by their core count."""

    def __init__(self, scenario: Scenario, blocks: Sequence[PlacedBlock]) -> None:
        self._scenario = scenario
        self._groups = _group_racks(scenario.racks, blocks)
        self._slot_counts = [
            min(scenario.archive.max_pieces_per_rack, len(racks[0].node_names))
            for racks in self._groups
        ]
        self._total_bytes = sum(block.size for block in blocks)
        self._mean_block_bytes = self._total_bytes / len(blocks)
        self._padding = _compute_padding(blocks)
        self._program = LinearProgram()
        self._time_terms: list[_Term] = []
        group_indexes = {
            rack.name: index for index, racks in enumerate(self._groups) for rack in racks
        }
        self._fractions: dict[tuple[int, ...], float] = defaultdict(float)
        for block in blocks:
            block_type = tuple(sorted(group_indexes[rack] for rack in set(block.racks)))
            self._fractions[block_type] += block.size / self._total_bytes
        for core_count in (2, 3):
            shared_fraction = _compute_shared_fraction(blocks, core_count)
            self._program.minimums["shared", core_count] = -shared_fraction

    def solve(self) -> float:
        for block_type in self._fractions:
            self._add_blocks(block_type)
            self._add_customers(block_type)
        for core_count in range(4):
            self._add_stripes(core_count)
        for group in range(len(self._groups)):
            self._add_resources(group)
        return self._program.minimize(self._program.add_variable(*self._time_terms))

    def _list_disk_terms(self, group: int, pass_count: float) -> list[_Term]:
        """Returns the disk seconds of reading or writing the whole batch `pass_count` times."""
        seconds = (
            pass_count * self._total_bytes * self._get_disk_cost(group, self._mean_block_bytes)
        )
        return [(("disk share", group), -seconds), (("disk", group), -seconds)]

    def _get_disk_cost(self, group: int, request_bytes: float) -> float:
        model = self._groups[group][0].disk_model
        return model.access_s / request_bytes + 1 / model.bytes_per_s if model else 0

    def _add_blocks(self, block_type: tuple[int, ...]) -> None:
        """Chooses which of the blocks' racks are cores, and where each block stays."""
        add_variable = self._program.add_variable
        self._program.minimums["archived", block_type] = self._fractions[block_type]
        for core_flags in itertools.product((False, True), repeat=len(block_type)):
            core_count = sum(core_flags)
            kept_row = ("kept", block_type, core_flags)
            terms: list[_Term] = [
                (("archived", block_type), 1),
                (("at most", block_type), -1),
                (kept_row, -1),
                (("stripes", core_count), 1 / DATA_COUNT),
                (("parities", core_count), -PARITY_COUNT / DATA_COUNT),
            ]
            terms += [(("shared", count), -1) for count in range(2, core_count + 1)]
            for group, is_core in zip(block_type, core_flags):
                # A kept replica is read once, which both verifies and folds it.
                slots = ("slots", core_count, group, is_core)
                add_variable((kept_row, 1), (slots, -1), *self._list_disk_terms(group, 1))
                add_variable(
                    (kept_row, 1), (("moves", core_count), -1), *self._list_disk_terms(group, 1)
                )
                if is_core:
                    terms += self._list_rack_terms(core_count, group, True, 1 / DATA_COUNT)
                    terms += self._list_rack_terms(core_count, group, False, -1 / DATA_COUNT)
            add_variable(*terms)
        # The holders of a block share its outflow in any way.
        for group in block_type:
            add_variable((("encoded", block_type), 1), (("outflow", group), -1))
        self._program.minimums["encoded", block_type] = (
            _OUTFLOW_WEIGHT * self._fractions[block_type]
        )
        self._program.minimums["at most", block_type] = -self._fractions[block_type] * (1 + 1e-9)

    def _list_rack_terms(
        self, core_count: int, group: int, is_core: bool, rack_count: float
    ) -> list[_Term]:
        """For each stripe, a rack offers its slots, and one of them to a parity."""
        return [
            (("slots", core_count, group, is_core), rack_count * self._slot_counts[group]),
            (("parity slots", core_count, group, is_core), rack_count),
        ]

    def _add_stripes(self, core_count: int) -> None:
        """Places the parities and the moved blocks. Each is written and then verified."""
        rack_terms: list[_Term] = []
        for group, racks in enumerate(self._groups):
            rack_terms += self._list_rack_terms(core_count, group, False, len(racks))
            self._program.add_variable(
                (("moves", core_count), 1),
                (("slots", core_count, group, False), -1),
                (("received", group), -1),
                (("node links", group), -1),
                *self._list_disk_terms(group, 2),
            )
            for is_core in (False, True):
                self._program.add_variable(
                    (("parities", core_count), 1),
                    (("slots", core_count, group, is_core), -1),
                    (("parity slots", core_count, group, is_core), -1),
                    (("received", group), 0 if is_core else -self._padding),
                    (("node links", group), -self._padding),
                    *self._list_disk_terms(group, 2 * self._padding),
                )
        self._program.add_variable((("stripes", core_count), -1), *rack_terms)

    def _add_customers(self, block_type: tuple[int, ...]) -> None:
        """Reads go to any replica. Hot and new blocks are placed like the cold ones."""
        reads, writes = self._scenario.reads, self._scenario.writes
        fraction_per_byte = self._fractions[block_type] / self._total_bytes
        if reads:
            self._time_terms.append((("reads", block_type), -reads.bytes_per_s * fraction_per_byte))
        for group in block_type:
            if reads:
                disk_cost = self._get_disk_cost(group, compute_mean_size(reads.sizes))
                self._program.add_variable(
                    (("reads", block_type), 1),
                    (("rate", group, "out"), -1),
                    (("disk", group), -self._total_bytes * disk_cost),
                )
            if writes:
                write_rate = writes.bytes_per_s * fraction_per_byte
                self._time_terms.append((("rate", group, "in"), -write_rate))

    def _add_resources(self, group: int) -> None:
        racks, archive = self._groups[group], self._scenario.archive
        share = racks[0].link_share or archive.link_share
        node_count = len(racks) * len(racks[0].node_names)
        disk_count = node_count * racks[0].disks_per_node
        uplink_rate = len(racks) * racks[0].uplink_bytes_per_s / self._total_bytes
        node_rate = node_count * racks[0].node_bytes_per_s / self._total_bytes
        self._time_terms += [
            (("node links", group), share * node_rate),
            (("disk share", group), archive.disk_share * disk_count),
            (("disk", group), disk_count),
        ]
        terms: dict[str, list[_Term]] = {
            "in": [(("received", group), 1), ("sent", -1)],
            "out": [("sent", 1), (("outflow", group), 1)],
        }
        for direction, flow_terms in terms.items():
            cap_row, rate_row = ("cap", group, direction), ("rate", group, direction)
            self._program.add_variable((cap_row, -1), (rate_row, -1), *flow_terms)
            self._time_terms += [(cap_row, share * uplink_rate), (rate_row, uplink_rate)]


def compute_resource_bound(scenario: Scenario, blocks: Sequence[PlacedBlock]) -> float:
    """Returns seconds. Raises LabError if no placement of stripes exists."""
    if len(blocks) < DATA_COUNT:
        raise LabError(f"a stripe needs {DATA_COUNT} blocks: block_count={len(blocks)}")
    return _BoundProgram(scenario, blocks).solve()
