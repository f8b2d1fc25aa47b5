"""A voter that restarts repeatedly does not get a new generation after each start."""

import time
from collections.abc import Callable

from support.cluster import Cluster
from support.metalog_cluster import VOTERS, run_metas

REQUIRED_UPTIMES_S = (0, 0, 2, 4, 8)


def test_rejoins_are_delayed(create_cluster: Callable[..., Cluster]) -> None:
    with run_metas(create_cluster) as metas:
        for required_uptime_s in REQUIRED_UPTIMES_S:
            metas.kill(VOTERS[0])
            metas.put("between")
            start_time = time.monotonic()
            metas.start(VOTERS[0])
            assert time.monotonic() - start_time >= required_uptime_s
        assert metas.has_key(VOTERS[0], "between")
