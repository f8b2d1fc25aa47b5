"""Changes a cluster's topology in ways that create_topology has no argument for."""

from collections.abc import Callable

from support.cluster import Cluster, run_stripeline


def edit_topology(cluster: Cluster, edit_text: Callable[[str], str]) -> None:
    """Applies `edit_text` to the topology file and runs `init` again."""
    path = cluster.directory / "topology.toml"
    path.write_text(edit_text(path.read_text()))
    run_stripeline("init", "--topology", path, "--dir", cluster.directory)


def use_fixed_weights(cluster: Cluster) -> None:
    """Lets small nodes take writes until they are full. Takes effect when r0n0 next starts.

    With equal weights, placement follows the capacities, and so the usage of every file system.
    """

    def add_weight(text: str) -> str:
        assert 'name = "r0n0"' in text
        return text.replace('name = "r0n0"', 'name = "r0n0"\nplacement_weight = 1.001')

    edit_topology(cluster, add_weight)
