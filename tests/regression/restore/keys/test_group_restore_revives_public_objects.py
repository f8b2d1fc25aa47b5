"""A metadata group other than the root is restored to before an object was made private."""

from support.backups import create_backup, wait_until_unfrozen
from support.cluster import wait_until
from support.delivery import send_unsigned
from support.meta_groups import generate_keys, restore_group
from support.s3 import create_bucket

GROUP_COUNT = 2
RESTORED_GROUP = 1


def test_private_object_stays_private(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1, meta_group_count=GROUP_COUNT)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    keys = generate_keys(bucket, "photo", RESTORED_GROUP, GROUP_COUNT)
    key, public_key = next(keys), next(keys)
    for name in (key, public_key):
        s3.put_object(Bucket=bucket, Key=name, Body=b"photo", ACL="public-read")
    backup = create_backup(cluster)
    s3.put_object_acl(Bucket=bucket, Key=key, ACL="private")
    restore_group(cluster, RESTORED_GROUP, backup)
    wait_until_unfrozen(cluster)
    assert send_unsigned(cluster, f"/{bucket}/{key}").status_code == 403
    assert cluster.run_json("status")["object_acls_suspended"]

    s3.put_object_acl(Bucket=bucket, Key=key, ACL="private")
    cluster.run("metadata", "confirm")
    wait_until(
        lambda: send_unsigned(cluster, f"/{bucket}/{public_key}").status_code == 200, "the ACLs"
    )
    assert send_unsigned(cluster, f"/{bucket}/{key}").status_code == 403
