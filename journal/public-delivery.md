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
