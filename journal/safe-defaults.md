# Safe defaults

Every warning and limit in the README and docs/ was read with one question: can the default give a wrong result, lose
data, leak, or let a stranger in? Four could.

## Any certificate could do anything

One node's key, of thousands, could delete every object, read any piece and write to etcd.

| Option | Verdict |
|---|---|
| Look the certificate's name up in the configuration | A new gateway would need a restart of every node and meta |
| The role in the subject's OU, and a second CA for etcd | Two mechanisms, and a second key to keep |
| Privileges as reserved DNS names in the certificate | Chosen. etcd 3.4 checks one with `--client-cert-allowed-hostname` and `--peer-cert-allowed-hostname`. Node certificates do not change, so neither do the handshake bytes that flows are charged. |

An RPC method is closed to nodes unless it is opened by name. Limiting the methods was not enough: `ReconcileNode` for
another `node_id` marks that node's copies as missing, so `meta` also binds each request to the certificate's node. A
mismatch is `FailedPrecondition`, not `PermissionDenied`, because after a restore from a backup a node does hold a stale
ID, and that status makes it register again.

A certificate without privileges counts as a node's, so old ones fail closed. The price is an upgrade step.

Gateways are not limited. They hold the S3 key, which can delete every object anyway.

What a node's key can still do: misreport its own copies, declare a wrong rate or share for its rack, renew another
node's lease, and answer in place of a server if it also controls the network, since clients check only the CA.

## S3 was plain HTTP on every address

| Option | Verdict |
|---|---|
| Refuse to start without a certificate | Safe, but the first deployment fails |
| HTTPS with the gateway's cluster certificate, except on loopback | Chosen. The certificate already names the host, and `env` names the CA. |
| HTTPS on loopback too | Breaks scripts that read `http://127.0.0.1:9000` from `cluster.json`, and protects nothing |

## Abandoned multipart uploads stayed forever

| Option | Verdict |
|---|---|
| An expiry index in the metadata | Atomic, but a new stored table for something that happens rarely |
| Each gateway lists the uploads hourly and aborts the idle ones | Chosen. It needs no new record or RPC. |

Idleness counts from the last part, so a slow upload never expires. A part that commits between the check and the abort
is lost with its upload, and the client gets `NoSuchUpload`; no object is affected. The first scan comes an hour after the
start, so a cluster that was down for a week does not abort everything at once.

## One machine could be several failure domains

A topology may put five voters, or nodes of three racks, on one host, and then promise 3 does not hold for machines. Test
clusters do that on purpose, so `init` warns and does not refuse.

## Checked and left

| What | Finding |
|---|---|
| `/metrics` and `/health` need no credentials | On a running cluster the labels are racks, directions, operations, methods, states and counter names. None is a bucket, key or secret. |
| The status page | HTTPS, a random password, 401 without it |
| Signature Version 2 | Debian's boto3 presigns with it. It signs every `x-amz-*` parameter, so a URL cannot be turned into a copy. |
| File modes | Keys, credentials, logs and data directories are readable by their owner only |
| The systemd units | `systemd-analyze verify` passes. They now drop all capabilities. They have not been started under systemd. |
