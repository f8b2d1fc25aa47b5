# Undelete

## Problem

After `aws s3 rm`, all replicas were gone within 2 s, and any key that could upload could delete.

## Where to delay

Only the chosen design was built.

| Option | Verdict |
|---|---|
| Delay the tombstones of files | Compaction would still drop the holes of packed blocks, repair would not protect the files, and the object's record is gone. |
| S3 versioning | What S3 users know. But it changes every lookup and listing, and a key that may delete can delete versions. |
| A flag on the object's record | Listings and lookups would skip deleted objects, so a mass delete slows them. It holds one object for a key. |
| **Move the record to a table of its own, and release its extents later** | Chosen. Archival, compaction, repair and backups see bytes in use, and did not change. `fsck` lists one more table. |

The table is ordered by key, so it moves with its slot, and `--prefix` reads only that prefix. `--since` is a filter: an undelete reads all that is retained
under the prefix. The [expiration queue](lifecycle-rules.md) ends each retention.

## Decisions

- **Only the operator's certificate sets a retention.** A lifecycle rule or a bucket setting would be open to a stolen S3 key.
- **A record keeps the retention that it was removed under, and a later setting can only extend it.** So a mistyped duration, or a restore that loses the
  setting, purges nothing. `retention purge` is the explicit way, for space or for erasure.
- **DeleteBucket fails while objects are retained,** as it does in S3 while versions exist. `aws s3 rb --force` therefore stays recoverable.
- **Which object comes back.** After a bad delete the user wants the last one; after malicious overwrites, the one from before. The default is the last, for
  absent keys only, and it reports keys that have earlier or newer ones. `--replace` takes the first of the period, and retains what it replaces.
- **A second run changes nothing.** Without care, a second `--replace` would swap the objects back. An undeleted object keeps its removal time, and counts as a candidate itself.
- **An undeleted object keeps `Last-Modified`,** by which caches validate, but its lifecycle age restarts, or it would expire again at once. Under a rule with a past date it is refused.
- **The client chooses among a key's objects,** from a listing on any replica. In the transaction, a key that was overwritten a million times would stall the writer.
- Removals of a key are ordered by a counter, because a key can be overwritten many times in a millisecond, and the clock can go back.

Not retained: the attributes that a copy onto itself replaces, because both records would own the same extents.

## Costs

A retained object takes its full space, and is archived and repaired like a live one. Its record is written once more and has one queue entry.
The [measurements](lifecycle-rules.md#measurements) cover both features.
