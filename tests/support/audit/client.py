"""S3 clients that record what they send and receive."""

import contextlib
import hashlib
import math
import random
import re
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import boto3
import botocore.config
import botocore.exceptions

from support.audit.history import (
    ABSENT,
    Operation,
    find_unexplained_operations,
    is_replaced_during,
)

BUCKET = "audit"
KIB = 1024
BLOCK_SIZE = 64 * KIB
MIN_PART_SIZE = 5 * KIB * KIB
GROUP_COUNT = 24
KEYS_PER_GROUP = 8
KEYS = [f"{group:02}/{index}" for group in range(GROUP_COUNT) for index in range(KEYS_PER_GROUP)]
# Clients contend on these keys. The others live long enough to be archived and compacted.
HOT_KEYS = KEYS[:3]
OBJECT_SIZES = (0, 17, 4097, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 1, 150 * KIB, 300 * KIB)
REQUEST_ERRORS = (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError)
# The statuses that guarantee that a write had no effect, and the one that leaves it unknown.
REFUSAL_STATUSES = (404, 412, 416)
UNAVAILABLE_STATUS = 503
COPY_ERROR_STATUSES = {"NoSuchKey": 404, "PreconditionFailed": 412, "ServiceUnavailable": 503}


def compute_etag(contents: bytes) -> str:
    return f'"{hashlib.md5(contents).hexdigest()}"'


def compute_multipart_etag(parts: list[bytes]) -> str:
    digests = b"".join(hashlib.md5(part).digest() for part in parts)
    return f'"{hashlib.md5(digests).hexdigest()}-{len(parts)}"'


def get_http_status(error: Exception) -> int | None:
    response = getattr(error, "response", None) or {}
    status: int | None = response.get("ResponseMetadata", {}).get("HTTPStatusCode")
    return status


def set_copy_error_status(http_response: Any, parsed: dict[str, Any], **_: Any) -> None:
    """A slow copy fails with status 200 and an Error document, whose code botocore discards."""
    metadata = parsed["ResponseMetadata"]
    code = re.search(r"<Error>.*<Code>(\w+)</Code>", http_response.text, re.DOTALL)
    if code and metadata["HTTPStatusCode"] == 200:
        metadata["HTTPStatusCode"] = COPY_ERROR_STATUSES.get(code[1], 500)


def create_gateway_client(summary: dict[str, Any], endpoint: str) -> Any:
    """Returns a client whose put_object takes `Conditions`, a dictionary of headers.

    `summary` is the cluster's cluster.json. Debian's botocore predates conditional writes.
    """

    def save_conditions(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
        context["conditions"] = params.pop("Conditions", {})

    def add_conditions(params: dict[str, Any], context: dict[str, Any], **_: Any) -> None:
        params["headers"].update(context["conditions"])

    client = boto3.session.Session().client(
        "s3",
        endpoint_url=endpoint,
        aws_access_key_id=summary["access_key"],
        aws_secret_access_key=summary["secret_key"],
        region_name="us-east-1",
        config=botocore.config.Config(
            signature_version="s3v4", retries={"max_attempts": 0}, proxies={}
        ),
    )
    client.meta.events.register("before-parameter-build.s3.PutObject", save_conditions)
    client.meta.events.register("before-call.s3.PutObject", add_conditions)
    client.meta.events.register("after-call.s3.CopyObject", set_copy_error_status)
    return client


class History:
    """Shared by all clients, which only append and insert."""

    def __init__(self) -> None:
        self.operations: dict[str, list[Operation]] = {key: [] for key in KEYS}
        self.contents: dict[str, bytes] = {}  # Of every version that was sent, by ETag.
        self.last_etags: dict[str, str] = defaultdict(lambda: ABSENT)
        self.failed_requests: list[str] = []
        # The key, start time and body transfer of each failed request that was a truncated GET.
        self.truncated_gets: list[tuple[str, float, Operation]] = []
        self.violations: list[str] = []

    def add_operation(self, key: str, operation: Operation) -> None:
        self.operations[key].append(operation)
        self.last_etags[key] = operation.written or operation.observed or ABSENT

    def count_unexplained_failures(self) -> int:
        """Leaves out each GET whose connection closed early after its object was replaced."""
        return len(self.failed_requests) - sum(
            is_replaced_during(self.operations[key], start_s, transfer)
            for key, start_s, transfer in self.truncated_gets
        )

    def list_violations(self) -> list[str]:
        return self.violations + [
            f"not linearizable: key={key} {unexplained}"
            for key, operations in self.operations.items()
            if (unexplained := find_unexplained_operations(operations))
        ]


class Client:
    """Sends one request at a time, each to a random one of `gateways`, and never retries."""

    def __init__(self, gateways: list[Any], history: History, seed: object) -> None:
        self.gateways = gateways
        self.history = history
        self.generator = random.Random(str(seed))

    def send_random_request(self) -> None:
        hot_weights = {
            self.get_object: 8,
            self.put_object: 3,
            self.put_conditionally: 3,
            self.delete_object: 1,
            self.head_object: 2,
        }
        weights = hot_weights | {
            self.get_object: 25,
            self.get_range: 25,
            self.list_group: 3,
            self.copy_object: 2,
            self.upload_parts: 1,
        }
        keys, weights = self.generator.choice([(HOT_KEYS, hot_weights), (KEYS, weights)])
        (send,) = self.generator.choices(list(weights), list(weights.values()))
        self.try_request(send, self.generator.choice(keys))

    def try_request(self, send: Any, key: str) -> bool:
        """Returns whether `send(key)` got a complete answer."""
        try:
            send(key)
            return True
        except REQUEST_ERRORS as error:
            status = get_http_status(error)
            if status in REFUSAL_STATUSES:
                return True
            self.history.failed_requests.append(f"{send.__name__} {key}: {error}")
            if status not in (None, UNAVAILABLE_STATUS):
                self.history.violations.append(f"undocumented error: key={key} {error}")
            time.sleep(0.05)
            return False

    def put_object(self, key: str, observed: str | None = None, **conditions: str) -> None:
        contents = self._generate_contents()
        with self._record_write("put", key, self._add_version(contents), observed):
            self._call("put_object", Key=key, Body=contents, Conditions=conditions)

    def put_conditionally(self, key: str) -> None:
        etag = self.history.last_etags[key]
        conditions = {"If-None-Match": "*"} if etag == ABSENT else {"If-Match": etag}
        self.put_object(key, etag, **conditions)

    def delete_object(self, key: str) -> None:
        with self._record_write("delete", key, ABSENT):
            if self.generator.random() < 0.5:
                self._call("delete_object", Key=key)
            else:
                self._call("delete_objects", Delete={"Objects": [{"Key": key}]})

    def copy_object(self, key: str) -> None:
        source_key = self.generator.choice([other for other in KEYS if other != key])
        source_etag = self.history.last_etags[source_key]
        if source_etag not in self.history.contents:
            return
        start_s = time.monotonic()
        with self._record_write("copy", key, self._add_version(self.history.contents[source_etag])):
            source = f"{BUCKET}/{source_key}"
            self._call("copy_object", Key=key, CopySource=source, CopySourceIfMatch=source_etag)
        self._record_read("copy source", source_key, start_s, source_etag)

    def upload_parts(self, key: str) -> None:
        """Uploads every part twice, and one more that the completion leaves out."""
        parts = [self._generate_contents()]
        if self.generator.random() < 0.1:
            parts.insert(0, self.generator.randbytes(MIN_PART_SIZE + 1))
        upload = {
            "Key": key,
            "UploadId": self._call("create_multipart_upload", Key=key)["UploadId"],
        }
        for number, part in [*enumerate([b"replaced"] * 3, 1), *enumerate(parts, 1)]:
            self._call("upload_part", **upload, PartNumber=number, Body=part)
        listed = [
            {"PartNumber": number, "ETag": compute_etag(part)}
            for number, part in enumerate(parts, 1)
        ]
        etag = self._add_version(b"".join(parts), compute_multipart_etag(parts))
        with self._record_write("multipart", key, etag):
            self._call("complete_multipart_upload", **upload, MultipartUpload={"Parts": listed})

    def get_object(self, key: str) -> None:
        self._download(key, slice(None))

    def get_range(self, key: str) -> None:
        size = len(self.history.contents.get(self.history.last_etags[key], b""))
        first = self.generator.randrange(size + 1)
        last = first + self.generator.randrange(2 * BLOCK_SIZE)
        self._download(key, slice(first, last + 1), Range=f"bytes={first}-{last}")

    def head_object(self, key: str) -> None:
        if response := self._look_up("head_object", key):
            self._check_size(key, response["ETag"], response["ContentLength"])

    def list_group(self, key: str) -> None:
        """Lists the keys that share the prefix of `key`, which is a read of each of them."""
        prefix = key[: key.index("/") + 1]
        start_s = time.monotonic()
        pages = [self._call("list_objects_v2", Prefix=prefix, MaxKeys=3)]
        while token := pages[-1].get("NextContinuationToken"):
            pages.append(self._call("list_objects_v2", Prefix=prefix, ContinuationToken=token))
        entries = [entry for page in pages for entry in page.get("Contents", [])]
        etags = {entry["Key"]: entry["ETag"] for entry in entries}
        group = [other for other in KEYS if other.startswith(prefix)]
        if [entry["Key"] for entry in entries] != [other for other in group if other in etags]:
            self.history.violations.append(f"wrong listing: prefix={prefix} {entries}")
        for entry in entries:
            self._check_size(entry["Key"], entry["ETag"], entry["Size"])
        for other in group:
            self._record_read("list", other, start_s, etags.get(other, ABSENT))

    def _call(self, method: str, **arguments: Any) -> Any:
        return getattr(self.generator.choice(self.gateways), method)(Bucket=BUCKET, **arguments)

    def _generate_contents(self) -> bytes:
        return self.generator.randbytes(self.generator.choice(OBJECT_SIZES))

    def _add_version(self, contents: bytes, etag: str | None = None) -> str:
        etag = etag or compute_etag(contents)
        self.history.contents[etag] = contents
        return etag

    def _record_read(self, name: str, key: str, start_s: float, observed: str) -> None:
        self.history.add_operation(key, Operation(name, start_s, time.monotonic(), observed))

    @contextlib.contextmanager
    def _record_write(
        self, name: str, key: str, written: str, observed: str | None = None
    ) -> Iterator[None]:
        start_s = time.monotonic()
        try:
            yield
        except REQUEST_ERRORS as error:
            is_unsent = isinstance(error, botocore.exceptions.EndpointConnectionError)
            if not is_unsent and get_http_status(error) not in REFUSAL_STATUSES:
                self.history.add_operation(
                    key, Operation(name, start_s, math.inf, observed, written)
                )
            raise
        self.history.add_operation(
            key, Operation(name, start_s, time.monotonic(), observed, written)
        )

    def _look_up(self, method: str, key: str, **arguments: str) -> Any:
        """Returns the response, or None if `key` is absent."""
        start_s = time.monotonic()
        try:
            response = self._call(method, Key=key, **arguments)
        except botocore.exceptions.ClientError as error:
            if get_http_status(error) != 404:
                raise
            response = None
        self._record_read(method, key, start_s, response["ETag"] if response else ABSENT)
        return response

    def _download(self, key: str, byte_range: slice, **arguments: str) -> None:
        """Compares the body chunk by chunk, so one that breaks off must be a correct prefix."""
        start_s = time.monotonic()
        if not (response := self._look_up("get_object", key, **arguments)):
            return
        body_start_s = time.monotonic()
        expected = self.history.contents.get(response["ETag"], b"")[byte_range]
        description = f"key={key} etag={response['ETag']} {arguments}"
        offset = 0
        try:
            for chunk in response["Body"].iter_chunks(BLOCK_SIZE):
                if chunk != expected[offset : offset + len(chunk)]:
                    self.history.violations.append(f"wrong bytes: {description} offset={offset}")
                offset += len(chunk)
        except botocore.exceptions.IncompleteReadError:
            transfer = Operation("body", body_start_s, time.monotonic(), response["ETag"])
            if response["ContentLength"] == len(expected):
                self.history.truncated_gets.append((key, start_s, transfer))
            raise
        if offset != len(expected):
            self.history.violations.append(f"wrong length: {description} length={offset}")

    def _check_size(self, key: str, etag: str, size: int) -> None:
        if size != len(self.history.contents.get(etag, b"")):
            self.history.violations.append(f"wrong size: key={key} etag={etag} size={size}")
