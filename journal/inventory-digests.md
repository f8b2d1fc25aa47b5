# Reconcile by digests

**Problem.** Every hour, after an archiver failover and at each start, a node listed its whole copy index, and the replica read a block record for each copy. At 190 µs an uncached read and 20 scan threads, 600 million
copies need 95 minutes at best, and a failed pass began again. No node takes writes before its pass ends. This was estimated from the code: the one measurement
([archiver-scale.md](archiver-scale.md): 22.5 million copies in 6.3 s) had every block in memory, in the order of the copies.

## Design

A node has 256 digests in each metadata group, one for each first byte of a copy ID. A digest is a count and two sums of 64-bit hashes over the live and spare copies: of (ID, disk), and of (ID, file length).
The node computes the same from one listing of its directories, which all groups share. Where they are equal, the old pass would have reported nothing. It runs the old pass, unchanged, on the other prefixes.
So a wrong digest can only cost a listing, unless it is wrong by exactly the lost file; the consistency checker recomputes all digests after every transaction of the unit tests, and in the simulation.

- **Only live and spare copies count.** A file that is pending, tombstoned, damaged or unknown then makes its prefix differ, which is when the pass has work. Opening a write and purging a tombstone touch no digest.
- **An open block counts with an impossible length,** so an append touches no digest either, and its prefix is listed at a start.
- **Lengths are compared once for each opening of a disk,** as before. The hourly pass needs no `stat`.
- **The copy index says whether a block is open,** so a listing reads no other block record. Repair and `fsck` gain that too.
- A request that a group does not answer is repeated until a newer listing is due, so a pass resumes. Each group has its own pass.

The hard part was the length. A parity's file is longer than its block, by a manifest whose size depends on the ten data lengths, and the node cannot tell a parity by `stat`.

| Option | Why not |
|---|---|
| Leave lengths out | A disk that returns to a snapshot has short files. They would count as intact until the next scrub. |
| Compare sums of lengths, allowing for manifests | The allowance of 300 parities hides a truncation of 10 KB |
| Check only recently modified files | It rests on clocks, and misses other truncations |
| The node reads each file's footer | 250,000 seeks at each start |
| **Store `manifest_length` in the parity's record** | Chosen. The commit has all ten lengths, and the migration computes it once for each stripe. |

Rejected by reasoning: computing digests on request, by a sequential scan. It needs no migration and costs writes nothing, but reads 40 GB each hour. A cache of such digests does not help, because a night changes
every prefix within minutes.

## Cost to writes (counted, not timed)

| Transaction | Digest rows read and written |
|---|---|
| An append to an open block, so nearly every small PUT | 0 |
| A new block; its seal, if packed; its deletion | 3 each |
| A stripe with its reclaim | 24, and 2 for each moved piece |

The table has 614,400 rows in each group of 2,400 nodes.

## Migration

A writer of 0.2.1 would not maintain the rows, so none exists before the cluster version is 3. The writer then walks the copy index, 500 entries a transaction, behind customers' transactions. A stored cursor
separates the entries that every transaction counts from the rest, so a restore or a failover needs no special case. Nodes beyond the cursor get no digests and list everything, as they do with a meta of 0.2.1.
It reads one block for each copy, as one old pass did. Its rate at scale was not measured.

## Measured

`benchmarks/archiver_scale.sh DIR 2400 BLOCKS restart --nodes 2280 --writes-per-s 50`: five real metas, **stub nodes**, 32 cores, the tables in the page cache. Each stub opens its own connections, registers, reads its digests and lists
10 prefixes. That number is an estimate for a busy night: one open block, three pending parities, one or two tombstones, and five changes during the listing.

| Copies | All 2,280 nodes reconciled after | Lookups meanwhile, p99 |
|---|---|---|
| 6 million | 5.5 and 4.9 s | 95 and 121 ms |
| 60 million | 6.1 and 6.0 s | 161 and 95 ms |
| 600 million, **projected** linearly | 15 s, plus the 11 to 14 s in which a node opens its disks | |

The runs with 6 million shared the machine with two loads. The old version was not run beside these: its benchmark refused an option. A second run on one load counts some lookups as failed, because the benchmark
takes the first run's writes for cold objects. Real nodes list nothing after a restart of an archived cluster (`test_reconcile.py`).

Idle replicas had been seen using 7 cores after such a load, and reconcile was suspected. It is not the cause: stubs never repeat their pass, and the replicas used 5.8 cores just after a load of 2 million blocks with no
node running. I did not profile that; RocksDB's compaction of the fresh load is my guess.

## What remains

- A node with a failed disk that still has listed copies differs in every prefix until repair has replaced them. So does a node with hundreds of quarantined files. It then lists its whole index each hour, without block reads.
- A prefix that differs by one copy costs a listing of about 1,000. The sums could name that one copy, as in an invertible Bloom table.
- Parities that version 0.1.0 wrote have other file lengths, so their prefixes are listed at each start.
