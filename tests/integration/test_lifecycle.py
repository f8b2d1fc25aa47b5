"""Lifecycle rules and undelete, on a cluster of two metadata groups whose days last a second."""

import datetime
import email.utils
import json
import re
import subprocess
from typing import Any

import pytest

from support.archival import BLOCK_SIZE, run_job
from support.backups import create_backup, wait_until_unfrozen
from support.cluster import DEFAULT_TIMEOUT_S, Cluster, wait_until
from support.compaction import get_rewritten_bytes, wait_for_compaction
from support.meta_groups import restore_group
from support.monitoring import get_status_line
from support.objects import upload_objects, verify_objects
from support.s3 import create_bucket, delete_objects, expect_error, read_object
from support.storage import list_records, list_stripes, run_fsck, wait_until_evacuated

SETTINGS = """
[gateway]
lifecycle_day = "1s"
[maintenance]
compaction_interval = "200ms"
"""
NEVER_DAYS = 1_000_000


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    started: Cluster = create_module_cluster(
        settings=SETTINGS, nodes_per_rack=3, meta_group_count=2
    )
    return started


def make_rule(prefix: str, **actions: Any) -> dict[str, Any]:
    return {"ID": prefix or "all", "Filter": {"Prefix": prefix}, "Status": "Enabled", **actions}


def set_rules(s3: Any, bucket: str, *rules: dict[str, Any]) -> None:
    s3.put_bucket_lifecycle_configuration(
        Bucket=bucket, LifecycleConfiguration={"Rules": list(rules)}
    )


def list_classes(s3: Any, bucket: str, prefix: str = "") -> dict[str, str]:
    """Returns the storage class of each key."""
    listing = s3.list_objects_v2(Bucket=bucket, Prefix=prefix)
    return {entry["Key"]: entry["StorageClass"] for entry in listing.get("Contents", [])}


def run_aws(cluster: Cluster, *arguments: str) -> str:
    command = ["/usr/bin/aws", "--endpoint-url", cluster.get_summary()["endpoint"], "s3api"]
    environment = cluster.get_environment() | {"HOME": str(cluster.directory)}
    return subprocess.check_output(
        [*command, *arguments], env=environment, text=True, timeout=DEFAULT_TIMEOUT_S
    )


def undelete(cluster: Cluster, bucket: str, *arguments: str) -> dict[str, int]:
    """Returns the counts that are not zero."""
    report = cluster.run_json("undelete", "--bucket", bucket, "--since", "1h", *arguments)
    del report["dry_run"]
    return {name: tally["objects"] for name, tally in report.items() if tally["objects"]}


def test_rules_of_the_aws_cli_expire_objects_and_abort_uploads(
    cluster: Cluster, s3: Any, bucket: str
) -> None:
    kept = upload_objects(s3, bucket, [100] * 10, "keep/")
    upload_objects(s3, bucket, [100] * 10, "tmp/old-")
    for key in ("keep/upload", "tmp/upload"):
        s3.create_multipart_upload(Bucket=bucket, Key=key)
    rules = [
        make_rule("keep/", Expiration={"Days": NEVER_DAYS}),
        make_rule(
            "tmp/",
            Expiration={"Days": 1},
            AbortIncompleteMultipartUpload={"DaysAfterInitiation": 1},
        ),
    ]
    document = json.dumps({"Rules": rules})
    command = ("put-bucket-lifecycle-configuration", "--lifecycle-configuration", document)
    run_aws(cluster, *command, "--bucket", bucket)
    upload_objects(s3, bucket, [100] * 10, "tmp/new-")
    wait_until(lambda: list_classes(s3, bucket).keys() == kept.keys(), "the expiration")
    wait_until(
        lambda: [entry["Key"] for entry in s3.list_multipart_uploads(Bucket=bucket)["Uploads"]]
        == ["keep/upload"],
        "the abort",
    )
    verify_objects(s3, bucket, kept)

    with expect_error("NotImplemented"):
        set_rules(s3, bucket, make_rule("", Transitions=[{"Days": 1, "StorageClass": "GLACIER"}]))
    assert s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == rules
    written = s3.put_object(Bucket=bucket, Key="keep/a")
    head = s3.head_object(Bucket=bucket, Key="keep/a")
    assert written["Expiration"] == head["Expiration"]
    match = re.fullmatch(r'expiry-date="(.+)", rule-id="keep/"', head["Expiration"])
    assert match
    lifetime = email.utils.parsedate_to_datetime(match[1]) - head["LastModified"]
    assert lifetime.total_seconds() in (NEVER_DAYS, NEVER_DAYS + 1)
    assert "Expiration" not in s3.put_object(Bucket=bucket, Key="other")

    s3.delete_bucket_lifecycle(Bucket=bucket)
    with expect_error("NoSuchLifecycleConfiguration"):
        s3.get_bucket_lifecycle_configuration(Bucket=bucket)
    assert "Expiration" not in s3.head_object(Bucket=bucket, Key="keep/a")


def test_undelete_replaces_a_newer_object_only_on_request(
    cluster: Cluster, s3: Any, bucket: str
) -> None:
    result = cluster.run("undelete", "--bucket", bucket, "--since", "1h", check=False)
    assert result.returncode != 0 and "retention set" in result.stderr
    cluster.run("retention", "set", "--bucket", bucket, "1h")
    for key in ("a/deleted", "a/overwritten", "b/deleted"):
        for body in (b"first", b"second"):
            s3.put_object(Bucket=bucket, Key=key, Body=body, Metadata={"body": body.decode()})
    before = s3.head_object(Bucket=bucket, Key="a/deleted")
    delete_objects(s3, bucket, ["a/deleted", "b/deleted"])

    expected = {"undeleted": 1, "with_earlier_versions": 1, "skipped_newer": 1}
    assert undelete(cluster, bucket, "--prefix", "a/", "--dry-run") == expected
    assert undelete(cluster, bucket, "--prefix", "a/") == expected
    assert undelete(cluster, bucket, "--prefix", "a/") == {"skipped_newer": 1}
    after = s3.head_object(Bucket=bucket, Key="a/deleted")
    assert after | {"ResponseMetadata": None} == before | {"ResponseMetadata": None}
    verify_objects(s3, bucket, {"a/deleted": b"second", "a/overwritten": b"second"})
    assert "b/deleted" not in list_classes(s3, bucket)

    assert undelete(cluster, bucket, "--replace") == {"undeleted": 3}
    assert undelete(cluster, bucket, "--replace") == {}
    assert [read_object(s3, bucket, key) for key in list_classes(s3, bucket)] == [b"first"] * 3


def test_only_the_operator_can_end_a_retention(cluster: Cluster, s3: Any, bucket: str) -> None:
    cluster.run("retention", "set", "--bucket", bucket, "1h")
    uploader = cluster.create_s3_client(cluster.run_json("key", "create", "--allow", "put,delete"))
    with expect_error("AccessDenied"):
        set_rules(uploader, bucket, make_rule("", Expiration={"Days": 1}))
    with expect_error("AccessDenied"):
        uploader.delete_bucket(Bucket=bucket)
    upload_objects(s3, bucket, [100] * 10)
    set_rules(s3, bucket, make_rule("", Expiration={"Date": datetime.datetime(2020, 1, 1)}))
    wait_until(lambda: not list_classes(s3, bucket), "the expiration")
    result = cluster.run("undelete", "--bucket", bucket, "--since", "1h", check=False)
    assert result.returncode != 0 and "lifecycle rule" in result.stderr

    cluster.run("retention", "set", "--bucket", bucket, "0s")
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    assert cluster.run_json("retention", "purge", "--bucket", bucket)["purged"]["objects"] == 10
    s3.delete_bucket(Bucket=bucket)


def test_transition_rules_of_all_buckets_are_applied_together(cluster: Cluster, s3: Any) -> None:
    photos, backups = create_bucket(s3), create_bucket(s3)
    sizes = [4 * BLOCK_SIZE] * 20
    for bucket in (photos, backups):
        upload_objects(s3, bucket, sizes, "cold/")
        upload_objects(s3, bucket, sizes[:5], "hot/")

    def make_transition(prefix: str, days: int) -> dict[str, Any]:
        return make_rule(prefix, Transitions=[{"Days": days, "StorageClass": "STANDARD_IA"}])

    set_rules(s3, photos, make_transition("cold/", 1), make_transition("hot/", NEVER_DAYS))
    set_rules(s3, backups, make_transition("cold/", 0))

    def count_archived(prefix: str) -> int:
        classes = [list_classes(s3, bucket, prefix) for bucket in (photos, backups)]
        return sum(list(entry.values()).count("STANDARD_IA") for entry in classes)

    # Each group keeps a remainder of up to nine blocks.
    wait_until(lambda: count_archived("cold/") > len(sizes), "the daily job")
    for bucket in (photos, backups):
        s3.delete_bucket_lifecycle(Bucket=bucket)
    wait_until(
        lambda: cluster.run("archive", "run", "--lifecycle", check=False).returncode == 0, "a job"
    )
    assert count_archived("hot/") == 0


def test_objects_under_a_transition_rule_get_blocks_of_their_own(
    cluster: Cluster, s3: Any, bucket: str
) -> None:
    transition = {"Days": NEVER_DAYS, "StorageClass": "STANDARD_IA"}
    set_rules(s3, bucket, make_rule("cold/", Transitions=[transition]))
    for index in range(10):
        for prefix in ("cold/", "hot/"):
            s3.put_object(Bucket=bucket, Key=f"{prefix}{index}", Body=b"small")

    def count_blocks(prefix: str) -> int:
        records = [x for x in list_records(cluster, "object") if x["bucket"] == bucket]
        return len({x["extents"][0]["block"] for x in records if x["key"].startswith(prefix)})

    assert count_blocks("") == count_blocks("cold/") + count_blocks("hot/")


def test_undelete_after_archival_compaction_and_repair(
    cluster: Cluster, s3: Any, bucket: str
) -> None:
    objects = upload_objects(s3, bucket, [20_000] * 600)
    keys = sorted(objects)
    delete_objects(s3, bucket, keys[0::4])
    cluster.run("retention", "set", "--bucket", bucket, "1h")
    retained = {key: objects[key] for key in keys[1::4]}
    delete_objects(s3, bucket, retained)
    run_job(cluster, "--bucket", bucket)
    rewritten_bytes = get_rewritten_bytes(cluster)
    cluster.run("retention", "set", "--bucket", bucket, "0s")
    delete_objects(s3, bucket, keys[2::4] + keys[3::4])
    wait_for_compaction(cluster)
    assert get_rewritten_bytes(cluster) > rewritten_bytes
    node = list_stripes(cluster)[-1]["pieces"][0]["node"]
    cluster.stop(node)
    cluster.run("drain", node)  # fsck reports the stopped node until the drain has ended.
    wait_until_evacuated(cluster, {node})

    object_count = run_fsck(cluster, "--quick")["object_count"]
    assert undelete(cluster, bucket) == {"undeleted": len(retained)}
    verify_objects(s3, bucket, retained)
    report = run_fsck(cluster, "--quick")
    assert (report["ok"], report["object_count"]) == (True, object_count)


def test_restore_keeps_retained_objects_and_suspends_the_rules_that_it_brings_back(
    create_cluster,
) -> None:
    cluster = create_cluster(settings=SETTINGS, rack_count=3, nodes_per_rack=1, meta_group_count=2)
    s3 = cluster.create_s3_client()
    bucket, clock_bucket = create_bucket(s3), create_bucket(s3)
    cluster.run("retention", "set", "--bucket", bucket, "1h")
    deleted = upload_objects(s3, bucket, [100] * 10, "deleted/")
    delete_objects(s3, bucket, deleted)
    rule = make_rule("tmp/", Expiration={"Days": 1})
    set_rules(s3, bucket, rule)
    backup = create_backup(cluster)
    s3.delete_bucket_lifecycle(Bucket=bucket)
    restore_group(cluster, 0, backup)
    wait_until_unfrozen(cluster)

    objects = upload_objects(s3, bucket, [100] * 10, "tmp/")
    # These are due later, so each group has passed the time of `objects` once they have expired.
    set_rules(s3, clock_bucket, make_rule("", Expiration={"Days": 2}))
    upload_objects(s3, clock_bucket, [100] * 40)
    wait_until(lambda: not list_classes(s3, clock_bucket), "the expiration by a new rule")
    verify_objects(s3, bucket, objects)
    states = {
        entry["bucket"]: entry["state"]
        for entry in cluster.run_json("lifecycle", "status")["buckets"]
    }
    assert states[bucket] == "suspended"
    wait_until(
        lambda: get_status_line(cluster, "Expiration").startswith("suspended in 1 buckets"),
        "the suspension in status",
    )
    assert cluster.run_json("lifecycle", "resume")["resumed"] == [bucket]
    wait_until(lambda: not list_classes(s3, bucket), "the expiration by the resumed rule")
    assert undelete(cluster, bucket, "--prefix", "deleted/") == {"undeleted": len(deleted)}
    verify_objects(s3, bucket, deleted)
