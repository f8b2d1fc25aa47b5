"""Changes a cluster's topology in ways that create_topology has no argument for."""

from collections.abc import Callable

from support.cluster import Cluster, run_stripeline


def edit_topology(cluster: Cluster, edit_text: Callable[[str], str]) -> None:
    """Applies `edit_text` to the topology file and runs `init` again."""
    path = cluster.directory / "topology.toml"
    path.write_text(edit_text(path.read_text()))
    run_stripeline("init", "--topology", path, "--dir", cluster.directory)
