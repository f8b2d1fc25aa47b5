# Bucket settings and delivery to browsers

## Problem

A trial as a media host found that public serving needed a signing proxy, whose read-only key also listed the bucket, and that
a browser could not upload at all. Every fix needs state by bucket that a gateway knows without asking, and whose withdrawal is safe.

## Where settings live

| Option | Verdict |
|---|---|
| A typed field of `BucketRecord` for each setting | Every write reads that record, and would parse up to 100 CORS rules and 1,000 lifecycle rules |
| A shared table of its own | Deletion, the copy to groups and the repair of a lost bucket would each need a second record kept in step |
| Serialized messages in `BucketRecord`, by name | Chosen. A write copies the bytes and parses none. A record is limited to 256 KiB. |

These were compared by reading the code, not built. The larger records showed that a page of the root's changes was bounded only by its
entry count, so 500 records could exceed an RPC; pages now also end at 4 MiB.

## How a gateway knows them

The cache of access keys became a template (`polling_cache.h`) for keys and buckets: a poll each second, no value older than 3 s,
none while a restore has suspended the policy. A poll names the `settings_id` that it has, so unchanged settings are not sent. A refusal first waits
for a poll of that one name (at most 20 ms later), so a grant works at once on every gateway.

The alternative was to return `settings_id` with each lookup, which is linearizable. It costs the metadata a second read for each
anonymous GET, and preflights and uploads would still need the cache.

**A wrong guess:** that "within 3 s" is enough for a withdrawal, as it is for a key. A test with two gateways deleted a public
bucket, created it again, stored a secret and read it anonymously through the other gateway, 0.1 s later. A revoked key harms only
through its holder; a stale policy publishes what was never public. Now a withdrawal returns only after every cached copy has expired
(3 s, if there are several gateways), and a read decides after its lookup. If the call fails and is repeated, only the 3 s bound holds.

An object's ACL is in its record, so an anonymous GET of any bucket would need a lookup, and unauthenticated clients could load the
metadata of a cluster that publishes nothing. The first `public-read` object therefore sets a marker on its bucket. The marker also gates the ACL on the
cluster version, and lets `stripeline public list` find such buckets without a scan.

After a restore S3 is suspended, so a withdrawal cannot be repeated through it. `stripeline public block` works then. A bucket
that a group hands back to a restored root comes with public access blocked.

## What was left out

- **Listings.** In S3 a bucket's `public-read` grants exactly them. Making it open the objects instead would publish objects that S3 keeps private.
- **`Deny` and `Condition`.** A `Deny` binds signed requests too, which would put every request behind the cache. A refused policy is safer than half of one.
- **`public-read` for a key without `get`.** Its holder could not read what it publishes otherwise, so it would widen the key.
- **Deleting a bucket without all four permissions.** It removes the bucket's settings.

Restricted keys need cluster version 3, from which on the metadata refuses old gateways. `get,list` and all four are stored in the old fields.

## Forms

The fields must precede the file, so the gateway reads 64 KiB, checks the signature and the policy, and only then admits the request.
The file's size is unknown until its boundary, because fields such as a submit button may follow. So it is written like a chunked PUT, and
`Content-Length` serves only to refuse a clearly oversized form before its body is read.
A `starts-with` on `Content-Type` checks each comma-separated type, since a browser takes the last.

## nginx

A cache that passes signatures on would serve a private object to the next client, so the recipe strips the query and `Authorization`.
With `slice`, an empty object answers 416, which the recipe repeats without a range. Responses without `Origin` carry `Vary` too;
otherwise a cached `<img>` response breaks a later `fetch`.

## Upgrades

The first version left the check of the cluster version to the metadata writer, and fell back to the old query on `UNIMPLEMENTED`. A trial beside 0.2.1's
metas failed on both counts: the old writer stored a put-only key that an old gateway would take for a full one, and the client retries `UNIMPLEMENTED` until
its timeout, so presigned URLs got 503. The command and the gateway now read the cluster version themselves.

## Checks

ceph/s3-tests: 258 of 725 passed at af7c7f7b and 338 afterwards, and none that passed fails. The two new fuzzers ran 760,000 and 2,050,000 inputs
under ASan and UBSan without a finding.

Of 725 tests in `test_s3.py` and `test_headers.py` of
[ceph/s3-tests](https://github.com/ceph/s3-tests) (October 2026, botocore 1.43, without the lifecycle and logging groups), 338 pass and 8 skip.
296 get `NotImplemented` and 34 `MalformedPolicy`. The other 49 expect anonymous listings or writes (as two CORS tests do), other accounts or regions, an owner with fewer rights or
Ceph's errors, or fail on Ceph too or inside botocore. Of the 48 tests named `lifecycle`, 21 pass, 12 skip, and 15 need versioning or tags.

## Cost to signed requests

A signed request without `Origin` never uses the bucket cache; it pays for the check of `Host` and for its bucket's counters. The gateway's instructions for one request of 4 KiB,
from `callgrind` with one connection, three runs of 1,000. Both commits also contain the routing to moved slots and other work, which these figures include.

| Thousands | af7c7f7b | 7973c555 |
|---|---|---|
| GET | 243 to 246 | 249 to 252 (+2.2%) |
| PUT | 448 to 451 | 452 to 456 (+1.0%) |

`compare_s3.py` on 32 otherwise idle cores and tmpfs, six alternating runs, in requests/s: the median, then the range. 75a2238e also has lifecycle rules, shared blocks and other lookup batches.
Its sixth run waited 56 s for the host's CPUs, and is the low end of each range but the first.

| Row | af7c7f7b | 75a2238e | Change |
|---|---|---|---|
| PUT 4 KiB | 4,003; 3,400 to 4,112 | 3,750; 3,463 to 4,020 | -6% |
| PUT 4 KiB, one connection | 271; 244 to 301 | 251; 157 to 275 | -7% |
| PUT 4 MiB | 368; 357 to 376 | 365; 233 to 376 | -1% |
| GET 4 KiB | 17,448; 15,151 to 18,152 | 20,097; 9,387 to 20,669 | +15% |
| GET 4 KiB, one connection | 1,195; 1,127 to 1,287 | 1,136; 796 to 1,235 | -5% |
| GET 4 MiB | 1,081; 1,042 to 1,098 | 1,046; 785 to 1,079 | -3% |

The goal of at most 3% is not shown for small PUTs: each lower median lies within the earlier range, but even the best runs have 4% more gateway CPU time and 3% more in the metas.
In a profile of the gateway and the writer, the functions named for buckets and usage have about 0.2% of the samples, without their share of RocksDB and the allocator; the rest was not attributed.

On a loaded machine, a form of 256 MiB took 1.6 to 2.0 s and a PUT 1.6 to 1.9 s. With 5,000 buckets, `usage` took 0.12 s and a scrape 12 ms.
