# A voter on a full disk, on corrupt tables and on another etcd

## A full file system

The voter aborted in RocksDB, and again at every restart:
`WritableFileWriter::AssertFalseAndGetStatusForPrevError(): Assertion sync_without_flush_called_ failed`. Debian builds
RocksDB with assertions.

The first guess was a failed write to the write-ahead log, to be caught by the I/O listener. Reproducing it on a full tmpfs
showed no message from that listener before the abort, which points to the one file that it does not cover: the
informational `LOG`. Limiting that file's size, the first fix for its growth, would have kept the abort. RocksDB now logs
through the process's logger and has no such file.

| Option for the other writes | Finding |
|---|---|
| Exit with the cause | Recovers only under a supervisor. |
| A ballast file, released when the disk fills | Whatever filled the disk takes that space too. |
| A file system wrapper that blocks until there is room | A failed `fsync` cannot be repeated, and it covers neither etcd nor `MEMBER`. |
| **Re-execute the process, which waits for room before it opens anything** | Chosen. It is the ordinary crash recovery, and keeps the process ID. |

## Scans that end early

RocksDB 7.8.3 ends a scan with status OK when the first block of a later table in a level is corrupt (facebook/rocksdb
pull 11782): 27,759 of 100,000 keys came back. `ignore_range_deletions` avoids that code, and the state has no range
deletions. The log has them, so it is now read with point lookups; a short scan there could have hidden a half-applied
entry at start. `DatabaseDamageTest` corrupts the first and a later block of every table, and also shows that a compaction
in this version reports the corruption and does not drop the keys.

## etcd's flags

Checked against the flag definitions in etcd's source; only 3.4.23 was run.

| Version | Lacks | Action |
|---|---|---|
| 3.5 | `--experimental-backend-bbolt-freelist-type` | Passed as an environment variable, which only 3.4 reads |
| 3.6 | Also `--enable-v2` | Dropped: `false` is the default |
| Development branch after 3.7 | Also `--max-snapshots` and `--experimental-peer-skip-client-san-verification` | The package requires 3.4 to 3.6 |

## Comparing old databases, and corrupt checkpoints

To find gaps that 0.2.0 or 0.1.0 has recovered past, each replica computes a digest of a database of those versions in the background, when a generation starts, and serves meanwhile. One that agrees with three voters reports
`state_verified`; one that differs from three stops. A replica that gets no usable checkpoint from the writer asks the other voters, and the sender of a corrupt one
verifies its tables. A damaged replica writes the cause to `database-ID/DAMAGED`, and does not start while that exists.

## The checks in use

Each start, checkpoint, backup and restore first checks the `MANIFEST`, the retained log and the write-ahead logs, in a time that does not grow with the state.

| Damage | Result |
|---|---|
| A lost flush or write-ahead log | Refused; an old disk if nothing follows |
| A hole in the `MANIFEST`, or a corrupt `MEMBER` | Refused |
| A hole in the write-ahead logs | The replay ends there: an old disk |
| A corrupt table, found by a read or by the full check of a checkpoint, backup or restore | The replica stops |
| A gap that 0.2.0 or 0.1.0 has recovered past | The replica stops |

A damaged replica writes the cause to `database-ID/DAMAGED`, and does not start while that exists. To find such gaps, a replica compares a digest of a database
of those versions with the voters', while it serves. If three agree it reports `state_verified`, and if three differ it stops.
