"""`--name=` gives an option the empty value, and leaves the next argument alone."""

from support.cluster import Cluster


def test_key_with_empty_description_is_read_only(module_cluster: Cluster) -> None:
    key = module_cluster.run_json("key", "create", "--description=", "--read-only")
    assert (key["description"], key["read_only"]) == ("", True)
