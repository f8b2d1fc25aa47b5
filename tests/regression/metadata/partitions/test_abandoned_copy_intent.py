"""A gateway stores the intent of a copy to another metadata group, and then crashes."""

import os
import time

import pytest

from support.cluster import Cluster, list_group_voters
from support.meta_groups import GROUP_MARKER, generate_keys
from support.monitoring import wait_for_writer
from support.protobuf_wire import Message, decode_message
from support.raw_rpc import call_rpc
from support.s3 import create_bucket, read_object

GROUP_COUNT = 2
DESTINATION_GROUP = 1


def call_root(cluster: Cluster, request_type: str, request: Message) -> Message:
    now_unix_ms = int(time.time() * 1000)
    envelope = {1: request_type, 2: request, 3: os.urandom(16), 4: now_unix_ms, 51: GROUP_COUNT}
    code, response = call_rpc(
        cluster, "gateway0", wait_for_writer(cluster), "MetaRequest", envelope
    )
    assert code == 0
    return decode_message(response.get(1, b""))


@pytest.mark.xfail(strict=False, reason="only the destination's group can end the copy")
def test_the_source_is_writable_while_the_destination_is_down(create_cluster) -> None:
    cluster = create_cluster(nodes_per_rack=1, meta_group_count=GROUP_COUNT)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    key = next(generate_keys(bucket, "source", 0, GROUP_COUNT))
    s3.put_object(Bucket=bucket, Key=key, Body=b"old")
    version = call_root(cluster, "LookupObjectRequest", {1: bucket, 2: key, 14: 1})[14]
    intent_id = os.urandom(8) + bytes.fromhex(GROUP_MARKER) + bytes([DESTINATION_GROUP, 0])
    call_root(cluster, "AddCopyIntentRequest", {1: bucket, 2: key, 3: version, 4: intent_id})
    cluster.stop(*list_group_voters(DESTINATION_GROUP))
    s3.put_object(Bucket=bucket, Key=key, Body=b"new")
    assert read_object(s3, bucket, key) == b"new"
