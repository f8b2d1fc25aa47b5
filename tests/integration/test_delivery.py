"""Key permissions, anonymous reads, CORS, form uploads, virtual hosts and usage.

The cluster has two metadata groups and two gateways. Clients with a key use the one named "first",
and anonymous ones by default the other.
"""

import os
import socket
from collections.abc import Callable
from typing import Any

import boto3
import botocore.config
import pytest

from support.backups import create_backup
from support.cluster import Cluster, wait_until
from support.delivery import (
    create_policy,
    encode_form,
    get_usage,
    post_form,
    read_access_log,
    send_unsigned,
)
from support.meta_groups import generate_keys
from support.metalog_cluster import VOTERS
from support.monitoring import find_metric, get_address, list_names
from support.raw_http import Response
from support.restore import confirm_policy, force_recovery
from support.s3 import MIB, create_bucket, expect_error, read_object

SETTINGS = '[gateway]\naccess_log_directory = "access"\ndomains = ["s3.example.test"]'
CORS_RULE = {
    "AllowedOrigins": ["https://*.example.test"],
    "AllowedMethods": ["GET", "PUT"],
    "AllowedHeaders": ["content-*"],
}


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    cluster: Cluster = create_module_cluster(start=False)
    gateway = f'[[gateways]]\nname = "first"\nhost = "{cluster.host}"\nport = 6900\n'
    cluster.initialize(
        rack_count=3, nodes_per_rack=1, meta_group_count=2, settings=gateway + SETTINGS
    )
    cluster.start()
    return cluster


def create_client(cluster: Cluster, permissions: str) -> Any:
    return cluster.create_s3_client(key=cluster.run_json("key", "create", "--allow", permissions))


def get_status(cluster: Cluster, target: str) -> int:
    return send_unsigned(cluster, target).status_code


@pytest.mark.parametrize(
    "allowed", ["get", "put", "list", "delete", "get,put,list", "put,list,delete"]
)
def test_key_has_exactly_its_permissions(cluster: Cluster, s3, bucket: str, allowed: str) -> None:
    client = create_client(cluster, allowed)
    whole, target = {"Bucket": bucket}, {"Bucket": bucket, "Key": "key"}
    s3.put_object(**target, Body=b"secret")
    upload = target | {"UploadId": s3.create_multipart_upload(**target)["UploadId"]}
    source = {"CopySource": f"{bucket}/key"}
    everything = "get,put,list,delete"
    for required, operation, arguments in [
        ("get", client.get_object, target),
        ("get", client.get_object_acl, target),
        ("put", client.put_object, target),
        ("put", client.upload_part, upload | {"PartNumber": 1}),
        ("get,put", client.upload_part_copy, upload | source | {"PartNumber": 1}),
        ("put", client.abort_multipart_upload, upload),
        ("get,put", client.copy_object, whole | source | {"Key": "copy"}),
        ("get,put", client.put_object_acl, target | {"ACL": "public-read"}),
        ("get,put", client.put_object, target | {"ACL": "public-read"}),
        ("get,put", client.create_multipart_upload, target | {"ACL": "public-read"}),
        ("list", client.list_buckets, {}),
        ("list", client.list_objects_v2, whole),
        ("list", client.list_object_versions, whole),
        ("list", client.list_multipart_uploads, whole),
        ("delete", client.delete_object, target),
        ("delete", client.delete_objects, whole | {"Delete": {"Objects": [{"Key": "copy"}]}}),
        (everything, client.put_bucket_policy, whole | {"Policy": create_policy(bucket)}),
        (everything, client.put_bucket_acl, whole | {"ACL": "public-read"}),
        (everything, client.create_bucket, whole | {"ACL": "public-read"}),
        (everything, client.delete_public_access_block, whole),
        (everything, client.delete_bucket_cors, whole),
        (everything, client.delete_bucket, whole),
    ]:
        if set(required.split(",")) <= set(allowed.split(",")):
            operation(**arguments)
        else:
            with expect_error("AccessDenied"):
                operation(**arguments)
    client.head_bucket(**whole)


def test_key_commands_name_the_permissions(cluster: Cluster) -> None:
    assert cluster.run_json("key", "create", "--read-only")["allow"] == ["get", "list"]
    key = cluster.run_json("key", "create", "--allow", "delete,get")
    assert f"{key['access_key']}  get,delete " in cluster.run("key", "list").stdout
    for value in ("write", "", ","):
        assert cluster.run("key", "create", "--allow", value, check=False).returncode != 0, value


def test_policy_opens_only_reads_of_its_keys(cluster: Cluster, s3, bucket: str) -> None:
    for key in ("public/photo", "private"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"pixels")
    photo = f"/{bucket}/public/photo"
    assert get_status(cluster, photo) == 403

    s3.put_bucket_policy(Bucket=bucket, Policy=create_policy(bucket, "public/*"))

    assert s3.get_bucket_policy(Bucket=bucket)["Policy"] == create_policy(bucket, "public/*")
    assert send_unsigned(cluster, photo).body == b"pixels"
    assert send_unsigned(cluster, photo, headers={"Range": "bytes=2-3"}).body == b"xe"
    for method, target, expected_status in [
        ("HEAD", photo, 200),
        ("GET", f"/{bucket}/public/absent", 404),
        ("GET", f"{photo}?response-content-type=text/html", 400),
        ("GET", f"/{bucket}/private", 403),
        ("GET", f"/{bucket}/absent", 403),
        ("GET", f"/{bucket}/?prefix=public/", 403),
        ("GET", f"/{bucket}?list-type=2", 403),
        ("GET", f"/{bucket}?policy", 403),
        ("GET", f"{photo}?acl", 403),
        ("GET", "/", 403),
        ("PUT", photo, 403),
        ("DELETE", photo, 403),
    ]:
        assert send_unsigned(cluster, target, method).status_code == expected_status, target
    with expect_error("MalformedPolicy"):
        s3.put_bucket_policy(Bucket=bucket, Policy=create_policy(bucket, Action="s3:*"))
    assert get_status(cluster, f"/{bucket}/private") == 403

    s3.delete_bucket_policy(Bucket=bucket)

    assert get_status(cluster, photo) == 403


def test_acl_belongs_to_one_version_of_one_object(cluster: Cluster, s3, bucket: str) -> None:
    target, path = {"Bucket": bucket, "Key": "photo"}, f"/{bucket}/photo"
    s3.put_object(**target, Body=b"pixels", ContentType="image/png", ACL="public-read")
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/photo")
    assert send_unsigned(cluster, path).body == b"pixels"
    for key in ("copy", "absent"):
        response = send_unsigned(cluster, f"/{bucket}/{key}", headers={"If-None-Match": "*"})
        assert response.status_code == 403

    before = s3.head_object(**target)
    acl = s3.get_object_acl(**target)
    s3.put_object_acl(**target, ACL="private")
    assert get_status(cluster, path) == 403
    s3.put_object_acl(
        **target, AccessControlPolicy={name: acl[name] for name in ("Grants", "Owner")}
    )
    assert get_status(cluster, path) == 200
    after = s3.head_object(**target)
    assert all(before[name] == after[name] for name in ("ETag", "LastModified", "ContentType"))
    s3.put_object(**target, Body=b"secret")
    s3.put_bucket_acl(Bucket=bucket, ACL="public-read")
    assert get_status(cluster, path) == get_status(cluster, f"/{bucket}") == 403

    upload_id = s3.create_multipart_upload(**target, ACL="public-read")["UploadId"]
    etag = s3.upload_part(**target, UploadId=upload_id, PartNumber=1, Body=b"part")["ETag"]
    parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    s3.complete_multipart_upload(**target, UploadId=upload_id, MultipartUpload=parts)
    assert send_unsigned(cluster, path).body == b"part"
    cluster.run("public", "block", bucket)
    assert get_status(cluster, path) == 403
    with expect_error("AccessDenied"):
        s3.put_object(**target, ACL="public-read")


def test_new_bucket_has_nothing_of_its_namesake(cluster: Cluster, s3, bucket: str) -> None:
    s3.put_bucket_policy(Bucket=bucket, Policy=create_policy(bucket))
    assert get_status(cluster, f"/{bucket}/key") == 404
    s3.delete_bucket(Bucket=bucket)
    s3.create_bucket(Bucket=bucket)
    s3.put_object(Bucket=bucket, Key="key", Body=b"secret")
    assert get_status(cluster, f"/{bucket}/key") == 403


def test_cors_rules_answer_preflights_and_errors(cluster: Cluster, s3, bucket: str) -> None:
    origin = {"Origin": "https://www.example.test"}
    preflight = origin | {"Access-Control-Request-Method": "PUT"}
    path = f"/{bucket}/key?uploadId=1&partNumber=1"
    assert send_unsigned(cluster, path, "OPTIONS", preflight).status_code == 403
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [CORS_RULE]})
    assert s3.get_bucket_cors(Bucket=bucket)["CORSRules"] == [CORS_RULE]
    for overrides, expected_status in [
        ({"Access-Control-Request-Headers": "Content-Type, content-md5"}, 200),
        ({"Access-Control-Request-Headers": "content-type, x-amz-acl"}, 403),
        ({"Access-Control-Request-Method": "DELETE"}, 403),
        ({"Origin": "https://example.test.other.test"}, 403),
    ]:
        response = send_unsigned(cluster, path, "OPTIONS", preflight | overrides)
        assert response.status_code == expected_status
        assert ("access-control-allow-origin" in response.headers) == (expected_status == 200)
    refusal = send_unsigned(cluster, f"/{bucket}/key", headers=origin)
    assert refusal.headers["access-control-allow-origin"] == origin["Origin"]
    assert "Origin" in send_unsigned(cluster, f"/{bucket}/key").headers["vary"]


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
def test_form_upload_obeys_its_policy(cluster: Cluster, s3, bucket, signature_version) -> None:
    key = cluster.run_json("key", "create", "--allow", "put")
    signer = cluster.create_s3_client(key=key, signature_version=signature_version)
    max_bytes = 3 * MIB + 1
    conditions = [
        ["starts-with", "$Content-Type", "image/"],
        ["content-length-range", 2, max_bytes],
    ]
    fields = signer.generate_presigned_post(bucket, "user/${filename}", Conditions=conditions)[
        "fields"
    ] | {"Content-Type": "image/png"}
    # It ends with all but the last character of the delimiter.
    contents = (os.urandom(max_bytes) + b"\r\n------boundar")[-max_bytes:]
    body = encode_form(fields, contents)

    assert post_form(cluster, bucket, body, {"x-amz-meta-unsigned": "1"}).status_code == 204

    for invalid_body, expected_code in [
        (encode_form(fields, contents + b"x"), "EntityTooLarge"),
        (encode_form(fields, b"x"), "EntityTooSmall"),
        (encode_form(fields | {"key": "other"}, b"xx"), "AccessDenied"),
        (encode_form(fields | {"acl": "public-read"}, b"xx"), "AccessDenied"),
        (encode_form(fields | {"Content-Type": "image/png,text/html"}, b"xx"), "AccessDenied"),
        (encode_form(fields | {"Content-Type": "image/png\r\nA: b"}, b"xx"), "InvalidArgument"),
        (encode_form(fields | {"policy": fields["policy"][4:]}, b"xx"), "SignatureDoesNotMatch"),
        (encode_form({"key": "user/anonymous"}, b"xx"), "AccessDenied"),
        (encode_form(fields, b"xx\r\n------boundaryxx"), "MalformedPOSTRequest"),
        (body[:MIB], "MalformedPOSTRequest"),
    ]:
        assert post_form(cluster, bucket, invalid_body).get_element("Code") == expected_code
    assert post_form(cluster, create_bucket(s3), body).status_code == 403
    # The gateway answers without the rest of this body.
    oversized = post_form(cluster, bucket, body[:MIB], {"Content-Length": str(1000 * MIB)})
    assert oversized.get_element("Code") == "EntityTooLarge"
    cluster.run("key", "revoke", key["access_key"])
    assert post_form(cluster, bucket, encode_form(fields, b"xx")).status_code == 403

    assert [entry["Key"] for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]] == [
        "user/cat 1.png"
    ]
    stored = s3.get_object(Bucket=bucket, Key="user/cat 1.png")
    assert (stored["ContentType"], stored["Metadata"]) == ("image/png", {})
    assert stored["Body"].read() == contents


def test_form_chooses_its_acl_and_response(cluster: Cluster, s3, bucket: str) -> None:
    def upload(fields: dict[str, str]) -> Response:
        conditions = [{name: value} for name, value in fields.items()]
        form = s3.generate_presigned_post(bucket, "a b", dict(fields), conditions)
        return post_form(cluster, bucket, encode_form(form["fields"], b""))

    created = upload({"acl": "public-read", "success_action_status": "201"})
    assert (created.status_code, created.get_element("Key")) == (201, "a b")
    assert get_status(cluster, created.headers["location"]) == 200
    redirect = upload({"success_action_redirect": "https://www.example.test/?id=1#top"})
    etag = redirect.headers["etag"].strip('"')
    assert (redirect.status_code, redirect.headers["location"]) == (
        303,
        f"https://www.example.test/?id=1&bucket={bucket}&key=a%20b&etag=%22{etag}%22#top",
    )
    for name in ("tagging", "x-amz-copy-source", "x-amz-server-side-encryption"):
        assert upload({name: f"{bucket}/key"}).status_code == 501


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
def test_host_names_the_bucket(cluster: Cluster, s3, monkeypatch, signature_version) -> None:
    host, port = get_address(cluster, "gateway0")
    hosts: set[str] = set()

    def resolve(name: str, *arguments: Any, real: Callable[..., Any] = socket.getaddrinfo) -> Any:
        hosts.add(name)
        return real(host, *arguments)

    monkeypatch.setattr(socket, "getaddrinfo", resolve)
    summary = cluster.get_summary()
    client = boto3.session.Session(summary["access_key"], summary["secret_key"]).client(
        "s3",
        "us-east-1",
        endpoint_url=f"http://s3.example.test:{port}",
        config=botocore.config.Config(
            signature_version=signature_version, s3={"addressing_style": "virtual"}, proxies={}
        ),
    )
    bucket = create_bucket(client)
    client.put_object(Bucket=bucket, Key="a/b é", Body=b"pixels")
    client.copy_object(Bucket=bucket, Key=bucket, CopySource=f"{bucket}/a/b é")
    assert len(client.list_objects(Bucket=bucket)["Contents"]) == 2
    assert bucket in [entry["Name"] for entry in client.list_buckets()["Buckets"]]
    assert hosts == {"s3.example.test", f"{bucket}.s3.example.test"}
    assert read_object(s3, bucket, bucket) == read_object(client, bucket, "a/b é") == b"pixels"


def test_usage_adds_up_groups_and_gateways(cluster: Cluster, s3, bucket: str) -> None:
    keys = [next(generate_keys(bucket, "key", group, 2)) for group in range(2)]
    for key, size in [("deleted", 50), (keys[0], 7), (keys[0], 1000), (keys[1], 2 * MIB)]:
        s3.put_object(Bucket=bucket, Key=key, Body=bytes(size), ACL="public-read")
    s3.delete_object(Bucket=bucket, Key="deleted")
    read_object(s3, bucket, keys[0])
    s3.head_object(Bucket=bucket, Key=keys[1])
    send_unsigned(cluster, f"/{bucket}/{keys[1]}", "GET", {"Range": "bytes=0-9"})

    expected = {
        "bucket": bucket,
        "complete": True,
        "objects": 2,
        "bytes": 1000 + 2 * MIB,
        "requests": 9,
        "read_requests": 3,
        "write_requests": 6,
        "egress_bytes": 1010,
        "ingress_bytes": 1057 + 2 * MIB,
    }
    wait_until(lambda: get_usage(cluster, bucket) == expected, f"the usage {expected}")
    row = cluster.run("usage", "--bucket", bucket).stdout.splitlines()[1]
    assert row.split() == f"{bucket} 2 2.0 MiB 3 6 1010 B 2.0 MiB".split()

    def sum_metric(role: str, name: str) -> float:
        series = f'{name}{{bucket="{bucket}"}}'
        return sum(
            find_metric(cluster, member, series) or 0 for member in list_names(cluster, role)
        )

    assert sum_metric("gateway", "gateway_bucket_egress_bytes_total") == 1010
    wait_until(lambda: sum_metric("meta", "bucket_bytes") == expected["bytes"], "the metric")
    (line,) = wait_until(
        lambda: [line for line in read_access_log(cluster) if line["bucket"] == bucket],
        "a line in the access log",
    )
    assert (line["access_key"], line["operation"], line["key"]) == (
        "anonymous",
        "GetObject",
        keys[1],
    )
    assert (line["status"], line["egress_bytes"]) == (206, 10)


def test_public_reads_need_no_root(cluster: Cluster, s3, bucket: str) -> None:
    key = next(generate_keys(bucket, "key", 1, 2))
    s3.put_object(Bucket=bucket, Key=key, Body=b"pixels")
    s3.put_bucket_policy(Bucket=bucket, Policy=create_policy(bucket))
    cluster.stop(*VOTERS)
    try:
        wait_until(lambda: get_status(cluster, f"/{bucket}/{key}") == 200, "a read")
    finally:
        cluster.start()


def test_restore_does_not_publish_again(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1, meta_group_count=1)
    s3 = cluster.create_s3_client()
    for bucket in ("kept", "withdrawn"):
        s3.create_bucket(Bucket=bucket)
        s3.put_object(Bucket=bucket, Key="key", Body=b"pixels")
        s3.put_bucket_policy(Bucket=bucket, Policy=create_policy(bucket))
    backup = create_backup(cluster)
    s3.delete_bucket_policy(Bucket="withdrawn")
    force_recovery(cluster, backup)

    def is_suspended() -> bool:
        response = send_unsigned(cluster, "/withdrawn/key")
        assert response.status_code != 200
        return "metadata confirm" in response.get_element("Message")

    wait_until(is_suspended, "the suspension")
    listed = cluster.run_json("public", "list")["buckets"]
    assert [entry["bucket"] for entry in listed] == ["kept", "withdrawn"]
    cluster.run("public", "block", "withdrawn")
    confirm_policy(cluster)
    wait_until(lambda: get_status(cluster, "/kept/key") == 200, "a read")
    assert get_status(cluster, "/withdrawn/key") == 403
