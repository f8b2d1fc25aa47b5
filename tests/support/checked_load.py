"""S3 traffic of which every answer is checked."""

import contextlib
import itertools
import random
from collections.abc import Iterator
from typing import Any

from botocore.exceptions import BotoCoreError, ClientError

from support.background import repeat_in_background
from support.cluster import Cluster

KEY_COUNT = 24
# The last is a dedicated block and a packed remainder while the cluster stores under 16 MiB.
SIZES = (0, 100, 3000, 70_000)


class CheckedClient:
    """The only writer of its keys, so each answer has one correct value.

    A failed change may still take effect, so its keys are replaced by new ones.
    """

    def __init__(self, s3: Any, bucket: str, prefix: str) -> None:
        self.request_count = 0
        self.errors: list[Exception] = []
        self._s3, self._bucket, self._prefix = s3, bucket, prefix
        self._random = random.Random(prefix)
        self._new_keys = (f"{prefix}{number}" for number in itertools.count())
        self._bodies: dict[str, bytes | None] = dict.fromkeys(
            itertools.islice(self._new_keys, KEY_COUNT)
        )
        self._doubtful_keys: set[str] = set()

    def send_request(self) -> None:
        keys = self._random.sample(sorted(self._bodies), 3)
        changes = [self._put_object, self._put_object, self._copy_object, self._delete_objects]
        operation = self._random.choice([*changes, self._get_object, self._list_objects])
        try:
            operation(*keys)
        except (BotoCoreError, ClientError, ConnectionError) as error:
            if isinstance(error, ClientError):
                assert error.response["Error"]["Code"] in ("ServiceUnavailable", "SlowDown"), error
            self.errors.append(error)
            for key in keys if operation in changes else ():
                del self._bodies[key]
                self._doubtful_keys.add(key)
                self._bodies[next(self._new_keys)] = None
        self.request_count += 1

    def verify_objects(self) -> None:
        self._list_objects()
        for key in self._bodies:
            self._get_object(key)

    def _get_object(self, key: str, *_: str) -> None:
        try:
            body = self._s3.get_object(Bucket=self._bucket, Key=key)["Body"].read()
        except self._s3.exceptions.NoSuchKey:
            body = None
        assert body == self._bodies[key], f"{key=}"

    def _put_object(self, key: str, *_: str) -> None:
        body = self._random.randbytes(self._random.choice(SIZES))
        self._s3.put_object(Bucket=self._bucket, Key=key, Body=body)
        self._bodies[key] = body

    def _copy_object(self, key: str, source: str, *_: str) -> None:
        if self._bodies[source] is not None:
            self._s3.copy_object(
                Bucket=self._bucket, Key=key, CopySource=f"{self._bucket}/{source}"
            )
            self._bodies[key] = self._bodies[source]

    def _delete_objects(self, *keys: str) -> None:
        document = {"Objects": [{"Key": key} for key in keys]}
        if errors := self._s3.delete_objects(Bucket=self._bucket, Delete=document).get("Errors"):
            raise ClientError({"Error": errors[0]}, "DeleteObjects")
        self._bodies |= dict.fromkeys(keys)

    def _list_objects(self, *_: str) -> None:
        pages = self._s3.get_paginator("list_objects_v2").paginate(
            Bucket=self._bucket, Prefix=self._prefix, PaginationConfig={"PageSize": 7}
        )
        listed = [
            (entry["Key"], entry["Size"])
            for page in pages
            for entry in page.get("Contents", [])
            if entry["Key"] not in self._doubtful_keys
        ]
        expected = [(key, len(body)) for key, body in self._bodies.items() if body is not None]
        assert listed == sorted(expected)


@contextlib.contextmanager
def run_checked_load(
    cluster: Cluster, bucket: str, client_count: int = 3, interval_s: float = 0.01
) -> Iterator[list[CheckedClient]]:
    """Reads every object back on exit. Requests may fail; see CheckedClient.errors."""
    clients = [
        CheckedClient(cluster.create_s3_client(), bucket, f"load{index}/")
        for index in range(client_count)
    ]
    with contextlib.ExitStack() as threads:
        for client in clients:
            threads.enter_context(repeat_in_background(client.send_request, interval_s))
        yield clients
    for client in clients:
        assert client.request_count > len(client.errors)
        client.verify_objects()
