"""A revocation does not wait for a group without slots, so a gateway must not ask that for keys."""

import time
from concurrent.futures import ThreadPoolExecutor

import botocore.exceptions
import pytest

from support.cluster import list_group_voters


def test_revoked_key_stays_revoked_while_only_an_empty_group_answers(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1, meta_group_count=1)
    cluster.create_s3_client().create_bucket(Bucket="media")
    key = cluster.run_json("key", "create")
    cluster.run("cluster", "up", "--dir", cluster.directory, "--meta-groups", 2)
    cluster.stop()
    cluster.start()
    root_voters = list_group_voters(0)
    empty_voters = {entry["name"] for entry in cluster.list_processes("meta")} - set(root_voters)
    s3 = cluster.create_s3_client(key)
    s3.put_object(Bucket="media", Key="secret", Body=b"contents")

    cluster.pause(*empty_voters)
    cluster.run("key", "revoke", key["access_key"])
    cluster.pause(*root_voters)
    cluster.resume(*empty_voters)
    time.sleep(4)  # The gateway's copy of the key expires.
    with ThreadPoolExecutor(1) as pool:
        response = pool.submit(s3.get_object, Bucket="media", Key="secret")
        time.sleep(3)  # Enough to ask the empty group.
        cluster.resume(*root_voters)
        with pytest.raises(botocore.exceptions.ClientError, match="InvalidAccessKeyId|Unavailable"):
            response.result()
