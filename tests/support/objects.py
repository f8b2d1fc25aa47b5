"""Seeded test objects."""

import random
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

CLIENT_THREAD_COUNT = 8


def upload_objects(
    s3: Any, bucket: str, sizes: Iterable[int], prefix: str = "object-", seed: int = 1
) -> dict[str, bytes]:
    """Uploads one random object of each size to an existing bucket and returns them by key."""
    generator = random.Random(f"{seed}/{bucket}/{prefix}")
    objects = {
        f"{prefix}{index:05d}": generator.randbytes(size) for index, size in enumerate(sizes)
    }

    def upload_object(key: str) -> None:
        s3.put_object(Bucket=bucket, Key=key, Body=objects[key])

    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as pool:
        list(pool.map(upload_object, objects))
    return objects


def verify_objects(s3: Any, bucket: str, objects: dict[str, bytes]) -> None:
    """Asserts that every object reads back exactly."""
    assert objects, "no objects to verify"

    def is_intact(key: str) -> bool:
        return bool(s3.get_object(Bucket=bucket, Key=key)["Body"].read() == objects[key])

    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as pool:
        wrong_keys = [
            key for key, intact in zip(objects, pool.map(is_intact, objects)) if not intact
        ]
    assert not wrong_keys, f"wrong bytes in bucket={bucket}: {wrong_keys}"
