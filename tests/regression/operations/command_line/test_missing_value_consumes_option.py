"""An option without a value, as from an unquoted and unset variable, consumes no other option."""

import pytest

from support.cluster import Cluster


@pytest.mark.parametrize("option", ["--read-only", "--bucket=media"])
def test_key_is_not_created(module_cluster: Cluster, option: str) -> None:
    keys = module_cluster.run_json("key", "list")
    result = module_cluster.run("key", "create", "--description", option, check=False)
    assert result.returncode == 2 and "--description: the value is missing" in result.stderr
    assert module_cluster.run_json("key", "list") == keys


def test_value_may_start_with_hyphens(module_cluster: Cluster) -> None:
    assert module_cluster.run_json("key", "create", "--description=--a")["description"] == "--a"
    assert (
        module_cluster.run_json("key", "create", "--description", "-- a")["description"] == "-- a"
    )
