# One rule for deleting a file

**Problem.** Each loss after a restore or a rollback had been fixed where it was found. Six files of `src/metadata` made tombstones or their conditions, and 13 asked
whether deletes were frozen. Only multi-process tests guarded them, one for each known case, and metadata groups would multiply the cases.

## The simulation first

`fault_simulation --rollbacks` (82f286b) restores a backup, or returns the voters to a snapshot of their disks or their memory, with all, one or none of the marks surviving. In 40% of the schedules
a second restore follows, mostly of the later state. An operator follows the runbook with the product's `fsck`. A schedule costs about 1.1 CPU-seconds.

The invariant is about bytes, not copies: a delete must not remove the last published file with the bytes of an acknowledged object that no history has deleted. Two earlier versions were wrong:

| Invariant | Violations in 400 schedules | Why |
|---|---|---|
| The bytes stay readable or decodable | 14 | Most needed a lost disk as well, and a stripe that the metadata had forgotten. Two came from the simulated nodes bypassing the filter of node requests. |
| Also, the last file stays | 21 | It counted the outputs of refused attempts as files, and forbade replacing a corrupt one |
| Only published files count; after a disk fault, decodable is enough | 3 | Two losses, below, and one delete that was in flight from the lost history |

The first row is a limit that stays, and the runbook states it: forgotten objects keep a file, not their redundancy. Closing it would mean no deletes while any orphan parity exists.

Planted bugs, with the first invariant, were caught in this many of 24 schedules: no quarantine 23, no conditions 12, no gap rule 7, an expiry taken for a client's abort 5.

## What it found in 0.2.1

1. **A seal confirmed a block that lacked acknowledged appends.** The code argued that the gateway's mark would have revealed a rollback. But voters that return to snapshots of their memory keep their branch,
   and can pass the mark's index before it arrives. The seal now states the gateway's length. A hash of the entry in each mark would fix the detection itself; it needs a lookup in the path of every heartbeat, and was not built.
2. **A shortened file did not inherit the condition of an expired part,** so compaction deleted an object whose completion was lost.
3. **A replacement by a file of another history deleted live bytes.** "A sealed block only loses bytes" is false across two restores: the file may stem from a shorter version of the block. The simulation showed it
   through its missing filter; in the product it needs the original's node to be down during `fsck`. The original's files are now quarantined. The object still counts as broken until that backup is restored again.
4. **`fsck` decoded from a miscomputed orphan** in preference to the listed copy, on every run (1 of 700 schedules). It now tries listed copies first.
5. **An attempt's output was the last file of an expired part** (1 of 700). The part's block had been erased, so all remaining blocks were intact. Outputs now wait out their quarantine after any such release,
   which in a cluster with daily expiries is always. That costs at most the attempts in flight at a failover, and only on nodes with a gap or after a voter's restart.

After these fixes, 799 of 800 fresh schedules passed. In the other, `fsck` again decoded a wrong CRC32C on every run, probably from the orphaned parity of a refused attempt. It had no second choice of pieces.

It now searches after a wrong CRC32C: each unlisted file that a wrong decode has read is excluded in turn, parities first, for at most 32 sets. It also keeps the parities of every attempt, where the last one found
had replaced the others of its row. That schedule (seed 1146) passes. Trying all sets of ten would cost up to 286 decodes, and still miss a second file of one piece. Verifying each data file first would
not find a wrong parity, because no manifest has its checksum. The trailer of a shortened block is still decoded from one set.

## The rule

`metadata/deletion_rule.h` (314d582) states four cases of a certain tombstone, and is the only code that makes a tombstone or a condition. These special cases went:

- Operations of an earlier branch had three paths of their own into the quarantine, because nodes of 0.2.0 ignored conditions. They now get a condition that no node can rule out.
- Writes, attempts and open blocks each built their condition; one function does now. Uploads and replacements share the other.
- Proposals were checked in two places. The shortcut for a quarantine of zero went too, and came back: without it, `status` showed no pending delete for up to a second after `fsck` had reported an orphan.
- The archiver had its own copy of the freeze. A recovery restarts it and changes the epoch, so the copy did nothing.
- Nodes accepted deletes without an epoch, and `fsck` compared freeze IDs beside recovery numbers.

Reclaiming a spare reads and writes the same keys as before. It was not timed.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| No conditions: quarantine whatever is in doubt | Deleting the last object of an open block during an append, which is ordinary, would keep its bytes for three days |
| Never let a gateway confirm a block | After every crash of a node, that node would keep the deleted blocks that were open |
| One quarantine table | `Y` and `X` are indexes of `Q`, by time and of outputs. Putting `X` at the head of `Y` would make a writer of 0.2.1 delete those files at once. `O` belongs to adoption. |
| Remove the freeze from planning too | Repair, compaction, drain and `fsck` read it to choose work that can commit, or to report. They decide no delete. |

## With several groups

The rule reads one store: that group's branch, freeze, recovery number and quarantine. [metadata-groups.md](metadata-groups.md) has what was built around it:

- A file's ID names its group, and any other group refuses a request with that ID.
- The root witnesses the groups' marks, and the nodes only the root's. So a node has no contact with another group, and quarantines that group's conditional files.
- The cluster keeps one freeze and one epoch.
- A release from another group is repeated if the sender is restored, which is why `ReleaseRange` is idempotent (447b906), and lost if the receiver is, which only leaks.
- "All blocks are intact" holds for one group, which is enough while stripes do not span groups.

## The cases

`src/metadata/deletion_rule.h` defines the certain cases:

1. A client's delete, the writer's own abort or a committed replacement gave up the file, and it can hold no other bytes.
2. It could hold bytes that a lost entry published, but it is no longer than the metadata knows, or its node rules out a rollback.
3. The file has spent a whole quarantine unadopted, and no unreadable block could use it.
4. It is the output of an archival or repair attempt, and the nodes have confirmed every copy of every block. This case is off for a quarantine after a part's files got case 2.

A node rules out a rollback, only for the root's files, if it has had no *gap*, a restart or 5 s without an answered heartbeat, since the time below. That assumes that voters
need longer to return to snapshots of their memory.

| Case 2 applies to the files of | Since |
|---|---|
| An expired write, or an earlier leader's attempt | Its last renewal |
| A packed block whose length its gateway has not confirmed, for a quarantine after its seal | Its last append |
| An expired upload's part and that part's stripe, for a quarantine | The part was stored |
| One of the first two, if a voter has restarted meanwhile | Ever: they are kept |
| A part from before a recovery, until a quarantine after the freeze; a block that `fsck` replaced by one with other bytes | Ever |

A recovery also changes the archivers' epoch, and a node deletes only for that of its latest heartbeat.

A packed block that its gateway abandons before any append has synced is case 1. See [real-night.md](real-night.md).

About three gateways check hourly for expired uploads.
