# Metadata records

## Problem

One state machine has to serve S3, archival, reclaim, repair and reconcile at 600 million blocks, with
clients that retry across failovers. Two things must never happen: a file that holds data is deleted,
or a retried request takes effect twice. No recurring task may scan all blocks.

The options below were compared by reasoning and by arithmetic, except where a figure says measured.

## Where copy states live

| Option | A lookup reads | A node's reconcile reads | Verdict |
|---|---|---|---|
| Only in the block record | 1 record | All blocks | Scans 600 million records per node |
| Only in per-copy records | 1 + 3 records | Its own range | Doubles the cost of every GET |
| Both, one function writes both | 1 record | Its own range | Chosen |

The risk of "both" is that they drift apart. So `UpdateBlock(before, after)` is the only writer of
block records, and it derives the copy index, four queues and fifteen counters from the difference.
No transaction touches an index by itself. The tests recompute all of them from scratch after every
transaction, and the simulation does so at the end of every schedule.

A parity is a block record like any other. Repair, scrub, drain and fsck then have one case and not
two, for 40% more records.

## Which files are garbage

A write or attempt lists its copies before any file exists. A file that the index does not know is
then garbage at any age, and no grace period has to be guessed. The cost is a second transaction per
PUT, which the gateway hides by opening writes ahead of time: `OpenWrite` names no key for that reason.

The archiver chooses parity nodes at admission, when the grant already holds link capacity, so a
transaction at that point idles links. The first idea was to skip the open and let the commit check
that the copy is not tombstoned. That loses data: reconcile finds the unknown file, it is tombstoned,
deleted *and purged*, and the commit then sees nothing wrong. So an attempt reserves copy IDs without
nodes, reconcile binds a reserved file instead of tombstoning it, and the commit binds the rest.

A node that restarts between syncing a copy and the commit may have come back empty. Refusing every
such commit would fail a 5 GiB PUT because one of its 240 nodes rebooted. The new incarnation's
reconcile therefore confirms the pending copies that it finds, and those may still commit.

Because unknown files are deleted, a node that meets the wrong metadata would erase itself. A node
stores the cluster ID and its node ID, and registration refuses a mismatch.

## Retries

Commit and abort are idempotent through the operation's record. Deleting a key is not: delete, a lost
reply, another client's PUT, and the retried delete removes the new object.

| Option | Problem |
|---|---|
| Compare-and-swap on the etag in the gateway | A second round trip, and equal contents have equal etags |
| Client sessions with sequence numbers | Sessions need expiry too, and calls of one client run concurrently |
| A stored response per request ID | Needs a bound |

Stored responses are keyed by issue time, so the oldest are dropped with one range scan, and a request
older than the last dropped one is refused. The first draft set that horizon from the writer's clock.
One jump of that clock by a year would then have refused every request for a year. The horizon now
follows the responses that were really dropped; a unit test makes the jump.

With stored responses disabled, the simulation shows an acknowledged write being undone
(`journal/deterministic-simulation.md`).

## Bad copies

A report of a bad copy could tombstone it. But a gateway with bad memory, or a node that starts with
its disk unmounted, would then destroy good data. A reported copy only becomes `damaged`. It is
dropped by the transaction that replaces it, and is verified and taken back if nothing else is left.

## Bounded transactions

A transaction may write 4 MiB. Releasing one block writes about 0.7 KB, or about 4 KB if it is the
last block of its stripe, and a 5 TB object has 80,000. The first 256 are released at once and the
rest go to a queue. For the same reason a reconcile report holds 1,000 copies; the first version of
the interface allowed 10,000, which a wiped node would have exceeded the limit with.

Queues in a log-structured store are slow to scan from their start, where the deletion markers of
everything consumed so far lie. Those that the writer scans on its event loop keep a cursor. The write
timeout and the retention of results are equal on purpose: with 10 and 15 minutes, each scan of the
expiry queue would have passed five minutes of markers before its first live entry.

| What | Limit |
|---|---|
| Bytes written by one transaction | 12 MiB, which allows the largest PUT to replace the largest object |
| Object records decoded by one transaction | 512 KiB, or one larger record; further keys go to the next transaction |
| A query's wait for a thread or for memory | 2 s; then it is refused, and its client retries |

## Selecting cold blocks

The index holds only replicated blocks, by write sequence, with their write time, so a selection reads
nothing of the archived 99% and does not fetch blocks that are too young. Write times follow the
writers' clocks and are only roughly ordered. Stopping at the first young block would let one bad
timestamp hide everything behind it, and clamping times to be monotonic would make every later block
young. The scan stops after 1,000 young blocks in a row.

Bucket and prefix are filtered on the block record, not indexed. A selection by prefix therefore
reads every cold replicated block, about one night's batch. A second index would cost a write per block.

## The client

Transactions go to the writer; queries rotate over all members. A paused member accepts connections
and never answers, so a call also goes to the next member after 50 ms (300 ms for the writer), and the
slow one gets only background probes until it answers. The first version hedged on time alone, which
sends each query to all five members exactly when they are overloaded. It now hedges only if the
member has answered nothing at all in that time.

The archiver's lease uses no clock in `meta`. A standby takes over by naming a revision that it has
seen unchanged for a whole lease on its own monotonic clock, so a failover to a writer with a
different wall clock cannot shorten a lease.

## The indexes and their readers

| Table | Key | Lists | Read by |
|---|---|---|---|
| `c` | node ID, copy ID | Every file that a node may have, with its state (`CopyRecord`) | Reconcile, repair, drain, scrub, fsck |
| `j` | node ID, first byte of a copy ID | Sums of hashes of its live and spare entries (`CopyDigest`). Built in the background once the cluster version is 3 | Reconcile and fsck, which list only the entries whose sums differ from the files' |
| `u` | write sequence | Replicated blocks in write order | Selection of cold blocks |
| `d` | block ID | Blocks with a damaged copy, or too few copies | Repair |
| `l` | 2, 3 or 4, block ID | Replicated blocks with 2 or 3 live copies in one rack; under 4, those with over three in all | Repair |
| `q` | stripe ID | Stripes with spare replicas | Reclaim |
| `t` | node ID, copy ID | Tombstones (`CopyRecord`) | Reclaim |
| `x`, `y` | stripe ID; block ID | Stripes, and sealed replicated blocks, with deleted bytes | Compaction |
| `T` | block ID | Sealed replicated blocks without holes whose files may end with an uncommitted append | Compaction |
| `v` | copy ID | Copies reserved by an attempt before their nodes are chosen | Reconcile |
| `Q` | node ID, copy ID | Quarantined files. With node ID 2^32 - 1, tombstones for whichever node reports the file, with their `DeleteCondition` | Reconcile, fsck |
| `Y` | start time, node ID, copy ID | The same (`CopyRecord`) | Ending quarantines |
| `X` | node ID, copy ID | Those of them that an attempt wrote | Ending quarantines early |
| `O` | node ID, copy ID | Shortened files that their nodes propose for unreadable blocks, with their digests | `fsck`; extending quarantines |
| `i` | block ID | The inputs of open archival attempts; the value is the attempt ID | Deletes, which leave a pinned block's replicas until the attempt ends |
| `a` | epoch, attempt ID | Open attempts | Aborting those of an earlier leader |
| `e` | time, operation ID | When an open write is aborted, or a finished operation forgotten | Expiry |
| `z` | block ID | Up to 256 blocks of a large deleted object | Background release |
| `Z` | upload ID | Aborted or completed uploads that still have parts to release, and whether they expired | Background release |
| `E` | time, upload ID, bucket | The records of `C` | Expiry |
| `D` | bucket | Deleted buckets that still have uploads | Background release |

Tables that were added later:

| Tables | List |
|---|---|
| `m` | The entries of `u` that are sealed and `STANDARD_IA`. Those of `u` also hold prefixes of their keys, or their buckets. |
| `k` | Blocks with hot replicas |
| `S` | The entries of `x` and `y` by gain and by age. Built in the background once the cluster version is 3. |
| `8`, `9` | The queue of what lifecycle rules and retentions remove, and the cursors of its backfills |

## The states of a copy

| State | Meaning | Becomes |
|---|---|---|
| `pending` | Listed by an open write or attempt, before the file exists | `live` or `spare` by the commit; otherwise `tombstoned`, under the [deletion rule](../docs/recovery.md#the-deletion-rule) |
| `live` | One of three replicas, or the one copy of a stripe's piece | `spare` when its block joins a stripe; `damaged`; `tombstoned` when replaced or deleted |
| `spare` | An extra replica of a block in a stripe | `tombstoned` once all 14 pieces are live on running, reconciled nodes; `live` by repair or compaction; `damaged` |
| `damaged` | Reported absent or corrupt | `tombstoned` once replaced; `live` if nothing else is left and it proves intact |
| `tombstoned` | May be deleted, subject to its `delete_condition` | Purged from the index once its node has acknowledged the deletion, or quarantined if the node keeps the file |

A file that the metadata does not list is offered to the block that it names, which adopts it if it lacks
protection or deletes are frozen, up to eight copies on one node. Otherwise it is quarantined, and then tombstoned.
