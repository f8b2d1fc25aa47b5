"""A key does not delete or replace objects 10 s after its revocation.

The headers of its requests are sent before the revocation, and the bodies after it.
"""

import contextlib
import time
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_http import encode_chunked, send_and_receive
from support.raw_s3 import RawS3Client
from support.s3 import RawRequest, connect_to_gateway

REVOCATION_DELAY_S = 10
REQUESTS = [
    ("POST", "?delete=", b"<Delete><Object><Key>deleted</Key></Object></Delete>"),
    ("PUT", "/replaced", b"from the revoked key"),
]


def test_open_requests_of_revoked_key_change_nothing(
    start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = start_cluster()
    revoked_client = RawS3Client(cluster)
    client = RawS3Client(cluster, cluster.run_json("key", "create"))
    bodies = {}
    for method, target, body in REQUESTS:
        request = RawRequest(
            cluster, method, f"/{BUCKET}{target}", {"Transfer-Encoding": "chunked"}
        )
        connection = cleanup.enter_context(connect_to_gateway(cluster))
        connection.sendall(request.header)
        bodies[connection] = encode_chunked(body)
    revoked_client.send_checked("GET", f"/{BUCKET}/")
    cluster.run("key", "revoke", cluster.get_summary()["access_key"])
    time.sleep(REVOCATION_DELAY_S)
    assert revoked_client.send_request("GET", f"/{BUCKET}/").status_code == 403

    targets = [f"/{BUCKET}/deleted", f"/{BUCKET}/replaced"]
    for target in targets:
        client.send_checked("PUT", target, b"current")
    for connection, body in bodies.items():
        send_and_receive(connection, body)
    assert [client.send_request("GET", target).body for target in targets] == 2 * [b"current"]
