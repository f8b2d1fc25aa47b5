"""Requests for a metadata group that is down must not take the connections of the other groups."""

from concurrent.futures import ThreadPoolExecutor

import botocore.exceptions

from support.cluster import list_group_voters, wait_until
from support.meta_groups import generate_keys

CLIENT_COUNT = 48  # More than a gateway lets wait for one group.


def test_surplus_requests_are_refused_while_other_keys_are_served(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1, meta_group_count=2)
    s3 = cluster.create_s3_client(max_pool_connections=CLIENT_COUNT + 1)
    s3.create_bucket(Bucket="media")
    root_key, other_key = (next(generate_keys("media", "key", group, 2)) for group in (0, 1))
    for key in (root_key, other_key):
        s3.put_object(Bucket="media", Key=key, Body=key.encode())

    def get_text(key: str) -> str:
        try:
            return str(s3.get_object(Bucket="media", Key=key)["Body"].read().decode())
        except botocore.exceptions.ClientError as error:
            return str(error.response["Error"]["Message"])

    cluster.pause(*list_group_voters(0))
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        wait_until(lambda: "group=0 is down" in cluster.read_log("gateway0"), "the failed probe")
        results = [pool.submit(get_text, root_key) for _ in range(CLIENT_COUNT)]
        wait_until(
            lambda: any(each.done() and "does not answer" in each.result() for each in results),
            "a refusal",
        )
        # The access key comes from the other group by now. A large PUT also checks its bucket.
        body = "x" * (2 << 20)
        s3.put_object(Bucket="media", Key=other_key, Body=body.encode())
        assert get_text(other_key) == body
        cluster.resume(*list_group_voters(0))
    wait_until(lambda: get_text(root_key) == root_key, "the root's key")
