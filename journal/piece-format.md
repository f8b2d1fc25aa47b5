# Piece files

## Problem

A copy must be complete or absent after a power loss, serve any range with a proof that the bytes are the
ones written, and stay within a footprint of 1.45 for 256 KiB blocks, of which RS(10,4) takes 1.4.

## Layout

| Option | Cost |
|---|---|
| A checksum after each chunk | Payload is not contiguous: every read and every fold copies around the checksums. |
| Header and checksums first, padded to a page | A 1 KiB block takes two pages instead of one. |
| The same, not padded | The payload is not page-aligned, so an aligned 16 KiB read touches five pages. |
| **Payload, checksums, footer** | One more small `pread` to find the footer. Chosen. |

With the footer last, any truncation destroys it. The extra is one page up to 3.9 MiB: 1.6% at 256 KiB.

The gateway computes the chunk checksums and verifies them on reads; the node only checks them on the
way in. They cover the block ID and the offset and not the copy ID, so one computation serves three
replicas. The footer's checksum was first placed before the version field. That made a flipped bit in the
version look like a newer format, which is not reported as damage, so the checksum now covers it.

## No index

One flat directory is the only index. Memory does not grow with the pieces, and there is no second
structure to keep consistent across a crash. The price is a `stat` per file at start, done in inode order.

Restart to "reconciled" with 500,000 pieces and real records in `meta`, on ext4 remounted for a cold
cache, on a machine at a load of 110: 10.8, 14.3 and 14.4 s, of which the reconcile is 2.4-2.7 s. Peak
memory was 54 MiB. That is well under the 60 s goal, so no persistent index was built.

## Syncing

A write is `fsync(file)`, `rename`, `fsync(directory)`. The guess was that the second sync doubles the
latency. Milliseconds per 4 KiB write, three runs, one thread, ext4 without a journal, busy machine:

| Sequence | ms |
|---|---|
| `fsync`, rename, sync the directory (chosen) | 2.5, 3.9, 4.0 |
| The same with `fdatasync` | 2.5, 3.6, 3.5 |
| Write back, rename, then both syncs | 2.3, 2.2, 3.2 |
| Write under the final name, both syncs | 2.7, 3.3, 3.5 |
| One `fsync` only (unsafe; the floor) | 2.3, 3.3, 3.4 |

The first sync is nearly all of it here. Renaming before the sync gains at most a millisecond and lets a
torn file appear under a finished name, so the plain order stayed. On a journaled file system the gap is
probably larger; it was not measured.

`store_benchmark` on the same disk: 1 MiB writes reach 0.19 GB/s on one thread and 0.44 GB/s on six, and
4 MiB writes 0.39 and 0.68 GB/s. A cached 4 KiB read, with `open`, takes 11 us, so descriptors are not
cached.

## Verification reads the disk

The first version fingerprinted kept replicas and new parities through the page cache. That proves the
arithmetic, but would let the spares of a block go while its kept copy sits on a bad sector.
Verification now evicts the file's pages first. `O_DIRECT` would also keep a scrub out of the cache, but
tmpfs in Debian 12's kernel does not support it.

## Late writes

A delete can overtake the write of the same copy. The store remembers the last 100,000 deleted IDs and
checks them under the lock that also covers the rename. That memory is lost at a restart, which is
harmless: the file is then unknown to `meta`, and the next reconcile tombstones it.
