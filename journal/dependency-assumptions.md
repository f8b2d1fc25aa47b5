# What the storage code assumes about its dependencies

Each row was checked against the version that Debian 12 ships: etcd 3.4.23 (its source package), RocksDB 7.8.3
and ISA-L 2.30.0 (their headers, their source at those tags and the release notes of later versions), and the
Linux man pages 6.03. Three assumptions were wrong, and each now has a test.

## etcd

Learners, leases, watches and member changes are not used: every restart forms a new cluster
([metadata-guard.md](metadata-guard.md)).

| Assumption | Finding |
|---|---|
| A successful compare on the head key proves that the writer is current | **Wrong** once the generation is replaced: two of three members remain a quorum, and read-only transactions were answered from old data. Every batch now needs three members' syncs. Test: `replace_three_member_generation`. |
| Comparing the revision of a missing key with 0 succeeds | Holds: `applyCompare` uses an empty record. |
| After a timeout, a transaction may still be applied | Holds: a timeout only drops the waiter. The retry has the same compare, so at most one takes effect, and the head's `sequence` tells which. |
| One transaction may put an entry and delete older ones | Holds if the put is outside the deleted range (`checkIntervals`), and it is above the commit index. |
| A range read is linearizable | Holds: it waits for a read index. Only the election uses it, and the compare catches a stale one. |
| An entry fits a request, and the tail a response | Holds: about 5 MiB against `--max-request-bytes` of 16 MiB; 16 entries against 2 GiB. |
| The database stays within its quota | The writer compacts every 1,000 revisions or 32 MiB. At the quota, puts fail, the head stops changing, and a new generation replaces the database. |
| Members of two generations cannot mix on one port | Holds: the cluster token determines the cluster ID, and peers reject another ID. Keys carry the generation too. |
| `--unsafe-no-fsync` removes every sync | Not quite: creating the log syncs it, and preallocates two files of 64 MB. On tmpfs that took 45 and 73 ms. It only costs start-up time. |
| A member serves clients once there is a leader | Only after it has committed its own address, and a lost proposal is repeated after 6 s. Another member takes over as the writer meanwhile. |
| Its memory is small | Only with small entries. It keeps the last 5,000 Raft entries besides those since the last snapshot, and no flag changes that. A writer that fills every batch (1 MiB) for minutes makes each member hold 6 GB. Not measured; the manual states it. |

## RocksDB

| Assumption | Finding |
|---|---|
| Recovery yields a prefix of the writes | **Wrong** if a write-ahead log is missing and a later one exists: the later one is replayed without an error. With two column families an old log was nearly always still needed, so losing that file left a replica at the latest position without part of its state. Test: `LosingAWriteAheadLogLeavesNoGapInTheState`. See below. |
| A synced write also syncs earlier ones | Holds: it syncs every open log, oldest first, and the directory after a new one. |
| The position that is recovered after a process crash is durable | Holds because recovery flushes what it replays. `avoid_flush_during_recovery` would shorten a restart and break this. |
| A snapshot never changes | `unordered_write` gives that up only for writes in progress, and no snapshot is taken during one. |
| A checkpoint is consistent while writes continue | Holds: it flushes, then adds the logs that are still needed. A torn large entry is completed when the copy is opened. |
| A checkpoint's files are durable | Later release notes list an unsynced hard-linked log. The receiver writes its own copy with `O_DSYNC`, so that does not matter. |
| `VerifyChecksum` covers a backup | It covers tables, not logs. The flush puts every earlier write into tables, and a restore also compares the position's hash. |
| A failed read differs from an absent key | Holds for `Get`. **Wrong** for iterators: a scan ends with status OK at a table whose first block is corrupt, unless it sets `ignore_range_deletions`. See [metadata-host-faults.md](metadata-host-faults.md). |
| A failed write can be retried | Not assumed. RocksDB turns read-only, so the process exits, or on a full disk restarts and waits. |
| Range deletions are cheap | Only with few of them and `max_open_files = -1`. There are eight per retention period, and that is the default. |

`track_and_verify_wals_in_manifest` is the option meant for missing logs. In 7.8 it can refuse to open an intact
database after `SyncWAL` (fixed in 7.10), which every synced write calls under `unordered_write`. `atomic_flush`
was chosen instead: it leaves a second log only while a flush runs. A crash in that moment, followed by the loss
of exactly the older file, is detected by the checks of
[manifest-tail-gap.md](bugs/manifest-tail-gap.md).

## ISA-L

| Assumption | Finding |
|---|---|
| `ec_encode_data_update` accepts any length | Holds: below the vector width it calls the plain version, and it masks the overlapping last vector. |
| Buffers need no alignment | Holds: the kernels use unaligned moves unless built with `EC_ALIGNED_ADDR`. The fix to aligned moves in the notes of 2.31 was the reason to test every row count, length and offset. |
| Tables take 32 bytes per coefficient | Holds. They are not read here, so the shorter ones of 2.31 would fit too. |
| Any ten rows of the matrix are invertible | Holds for the Cauchy matrix; all 1,001 sets are tested. `gf_invert_matrix` destroys its input, which is a copy. |
| `crc32_iscsi` neither inverts its seed nor its result, and takes an `int` length | The header does not say the first. It is tested against a bitwise CRC32C at every length up to a chunk; the length is checked. |

## The file system

| Assumption | Finding |
|---|---|
| A successful `fsync` covers all earlier changes | **Wrong** after a failed one: an error is reported once. A repeated write found the renamed file, synced the directory again and confirmed it. The store now keeps the first error. Test: `RetryDoesNotConfirmACopyWhoseDirectorySyncFailed`. A file whose own sync fails was always discarded. |
| Syncing a file does not sync its name | As documented. A piece is synced, renamed, and its directory synced; so is `MEMBER`. |
| A rename between two directories is atomic in a crash | True of journalling file systems, not promised by the man page. If both names survive, the next start removes the one in `incoming/`. |
| `sync_file_range` gives no durability | As documented. It only starts writeback, and `fsync` follows. |
| A full disk can show at `write` or at `fsync` | Both are checked, and give `ResourceExhausted`. Reservations use `f_bavail`, so they leave root's reserve alone. |
| `POSIX_FADV_DONTNEED` makes a scrub read the disk | It is advice, and skips dirty pages; finished pieces have none. A controller's cache may still answer. `O_DIRECT` is not used. |
| `PR_SET_PDEATHSIG` ends etcd with `meta` | It follows the forking thread, which is the main one. The child checks that its parent is still there. |
