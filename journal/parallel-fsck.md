# fsck and the scrub on all disks, and the end of a freeze

**Problem.** `fsck` read 64 nodes at a time, one copy each, at 200 MiB/s: 35 days for 40 PB, by arithmetic. It kept every file ID of the cluster in memory, pulled every object through one connection, and could not resume.
Only such a run ended a freeze without `--force-unfreeze`. The scrub read 8 MiB/s of a node, however many disks it had, from a random position after each failover.

## fsck

| Phase | Now |
|---|---|
| Presence of files | Compares [digests](inventory-digests.md), and lists the differing prefixes 16 at a time. Absent copies and orphans are reported in batches. |
| Contents | All disks of all nodes at once. After a batch that took *t*, a disk rests for 3 *t* (`--disk-share`), so a disk that customers keep busy is read more slowly. A node that fails is retried while others are reading. |
| Records | Twelve ranges at a time in each group. A scan that returns no records finds each boundary, so the keys' distribution does not matter. The replicas check the objects, and return only those that may have a problem. |

Every 10 s the root group stores each node's and each group's position, with the findings before them. `--resume` repeats the first phase and the adoption, whose results are only in memory. It is not the default, because a run
would then silently skip files that were read weeks ago. A run during a freeze stores nothing: its refusals rest on records that it has read after its own adoptions.

Rejected by reasoning: each node checks itself and reports. That removes the command as a bottleneck, but the measurement below shows that it is none, and the simulation would no longer run the product's check.

## What can have changed

The end of a freeze lets only unindexed files be deleted. Such a file matters to a known block only if it holds that block, is its parity or is a shortened form of it, and the file names that block in its header, manifest or
trailer. So `fsck --changes` reads the listed copies of those blocks, of damaged blocks, and of their stripes. A corrupt copy elsewhere cannot be helped by keeping the freeze.

- The orphans must be examined before anything is read, and a corrupt copy can make more of them needed. They are then offered again.
- A lost shortened block names its origin only once it is decoded, so those origins are read after the rebuild. A corrupt one is a `failed_rebuild`, which the next run resolves.
- It names no objects, because packed blocks have no index of them. The refusals that depended on an unreadable object depend on an unreadable block that is not deleted.
- A group that was not restored has equal digests, and costs 256 rows a node.

The simulation's operator uses it in 70% of its runs during a freeze. 172 fresh schedules with rollbacks kept every invariant, 60 of them with two groups.

## Measured

`benchmarks/archiver_scale.sh DIR 2400 BLOCKS fsck SCOPE`: five real metas in one group, 32 cores, the tables in the page cache, one run each; those with 6 million copies shared the machine with two loads. The **stub nodes** answer at once, so these are the limits of the command and the
metadata. With `--orphan-fraction 0.03`, 3% of the copies have an orphan of their block, every prefix differs, and the stubs read their listings from the metas too.

| Seconds | Full, 6 million copies | `--changes`, 6 million | `--changes`, 60 million |
|---|---|---|---|
| Presence of files | 2.7 | 11 | 88 |
| Contents, and the offers of orphans | 58 (403 TB) | 9.6 (35 TB) | 98 (351 TB) |
| Reports of orphans | 0.1 | 5.9 | 35 |
| Blocks | 3.4 | 0.6 | 9 |
| Objects | 9.1 (6 million extents) | | |
| Total | 73 | 27 | 230 |
| The command's CPU seconds; peak memory | 65; 252 MiB | 24; 487 MiB | 153; 1,537 MiB |

In the full run, the command's one thread is the limit, at 104,000 copies a second.

**Projected** for 40 PB in 600 million copies, on 2,400 nodes of twelve disks of 200 MB/s, with eight groups:

| | Time | Limited by |
|---|---|---|
| Full: contents | 7.7 h | The disks' share; the command needs 1.6 h |
| Full: 40 billion objects | 2 h if the block records are cached; 44 h if every read takes 190 µs | Twelve ranges in each group |
| `--changes`, 18 million orphans, which is about 7 h of changes | 38 min with `--disk-share 1`; 63 min at the default, to read 3.5 PB | The command and the metas; then the disks |

A backup that is a day old has about three times the orphans, and the command keeps them all in memory: 15 GB for 18 million, by the same projection. `--force-unfreeze` also waits until repair has replicated every block
that was archived since the backup. After a night's job that is 2.4 PB, so the runbook's advice to back up after each job matters more than any of this. Adopting a forgotten stripe whole would remove that wait.

What failed: the first version reported orphans once for each run of prefixes, which made about 10,000 transactions for 30,000 orphans and took 12.7 s of 16.7; one report for each node and group takes 2.2 s. And the replicas
handed objects back to the command after 10,000 block reads in a page, so large objects took the slow path. The page now ends there.

## Scrub

One request takes the next copies of each disk, and the node reads its disks concurrently. So a node with twelve disks is read twelve times as fast, with as many requests on the archiver's loop as before. A request for each disk
would have been 3,600 a second. The positions are stored each minute. After two failovers, a node's opened files showed the pass continuing 9 and 4 copies back; no test asserts that. Neither the scrub nor `fsck` was timed on hard disks.
