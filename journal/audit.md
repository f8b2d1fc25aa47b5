# Audit of the promises

## Eighth audit

A model that wrote none of the product's code reviewed the changes from 9d7c9e0 to eba8adc, and ran variants of their fixes: manifest files, the
certificates' clock checks and deferred deletes. **No read was wrong and no process crashed. Two kinds of restore left objects of the backup unreadable
(34 and 35). It also found two stalls (36 and 37) and a temporary leak (38).** The runs shared 12 cores at a load average of up to 98.

### Findings

| | Finding | State on eba8adc |
|---|---|---|
| 34 | **A parity that an archiver of 683996b writes on an upgraded node never gets a manifest.** Its file has version 2, and only files of version 1 are checked, so `fsck` passes. The rolling upgrade restarts the archivers last. After a job in that interval, a restore of the upgrade's own backup with two nodes lost left 44 of 400 objects unreadable, and `--force-unfreeze` did not refuse. After a drain of six nodes in that interval, with a backup from before the archival, it was 3 of 400. By reading, repair does the same. | Open |
| 35 | **A restore forgets a disk that `disk add` added since the backup, and nothing names that disk.** With four nodes drained onto such disks, `fsck` reported 100 of 100 objects as unreadable and no unchecked disk, and `--force-unfreeze` did not refuse. Repeating `disk add` recovered all. The manual lacks that step, and suggests deleting an unreadable object. | Open |
| 36 | A voter whose etcd finds the certificates not yet valid stays up, and proposes a generation every 4 to 16 s. Five PUTs took 1.9 to 7.8 s, and 669 finished in 45 s. With a valid CA file, 1,480 finished, each within 0.5 s. None failed. A CA file with a future start stood in for a clock that is behind certificates of 683996b. | Open |
| 37 | After a restore with running nodes, a disk that was replaced since the backup is `absent`, and blocks the unfreeze until its node restarts. The message advises `disk remove`. | Open |
| 38 | Disk directories that are swapped under a running node go unnoticed for up to 10 s. By reading, deletes then go to the wrong disk and are acknowledged. 136 files were left, of which the reconcile reported 133 as unknown. | Open |

### Runs

Each manifest variant used 24 nodes and about 60 stripes. After the backup, 683996b archived, drained a node, and had 6 s to compact after half of the
backup's objects were deleted. Each ended with a restore and two lost nodes.

| Kind | Variants | Result |
|---|---|---|
| Manifests | `fsck`; scrub only; compaction, repair, drain and `disk add` afterwards; all nodes killed three times during `fsck`; three full disks; three read-only `manifests/` directories; a rolling upgrade | Every undeleted object was exact, and no manifest file leaked. `--read-only` reports missing manifests and writes none. `--quick` does not report them, nor does `fsck` for nodes that still run 683996b. |
| Archivers of 683996b, upgraded nodes | A job; a drain | Finding 34 |
| Clocks, with certificates of 683996b | The writer, another voter, the leader, a gateway and a node, each 400 days behind and 4,000 ahead; the CLI from 20,000 days behind to 4,000 ahead | Each role works while behind and exits while ahead. The CLI fails only past the expiry. Every object was exact. |
| Certificates | Expired and foreign ones of clients and servers, and a server's with another node's name; each also while not yet valid | All were refused. Valid ones and those that were only not yet valid were accepted. |
| etcd before the CA's start | Idle; under PUTs | Finding 36 |
| Deletes during a job | 14 restarts of two nodes, with 74 failed attempts; five disks that leave and return; swapped directories | Every object was exact and no live file was absent. Only the last left files (38). |
| Restores with running nodes | Two disks with deferred deletes return, with a backup of archived blocks; the same with replicated blocks and two lost nodes; a replaced disk, without and with a restart | Every object was exact. The run without a restart timed out (37). |
| Restores after `disk add` and a drain | On 6 of 18 nodes, running and stopped; on 4 of 4 | The first two read every object, and the stopped one decoded 43 blocks. Finding 35. |

The first scrub run timed out, because it also expected manifest files for stripes that compaction had written since. It was corrected and run again.

Not audited: the cap, the lab's scenarios, `test_audit.py`, the simulation, power loss, separate machines, a wholly read-only disk, failing or hanging
disks, and a real shift of etcd's clock. Reads were compared after the faults, not during them.

### The changed tests and the manual

No changed test is less strict. The four new integration tests pass on eba8adc. On 9d7c9e0 two fail, and two were still waiting when they were stopped
after 100 s. The new unit test was only read. `test_wall_clocks.py` does not shift etcd's clock, so it misses finding 36.

No "Limits" entry or warning loses data or breaks the cap by default. These statements are untrue:

| File | Statement | Finding |
|---|---|---|
| `docs/metadata.md` | Every undeleted object of the backup becomes readable again, even if two nodes are lost | 34, 35 |
| `CHANGELOG.md` | `fsck` stores a manifest for each existing parity | 34 |
| `docs/on-disk-format.md` | A parity is followed by a manifest, unless its file has version 1 | 34 |
| `docs/metadata.md` | A disk that was replaced since the backup needs no action | 37 |
| `docs/disks.md` | Swapped mounts do no harm | 38 |

### Repeat on 42e9eb4

A model that wrote none of the product's code reviewed the changes since eba8adc and repeated the runs. **No read was wrong, no process crashed and no run
exceeded the cap. Findings 34 and 35 each left a narrower case (39 and 40), and losses-slow failed.** The runs shared 16 cores with other work, at a load
average of up to 436, so their times mean little. Later commits are not covered.

| | Finding | State on 42e9eb4 |
|---|---|---|
| 39 | **Nothing names an added disk that is unmounted during a restore.** `fsck` reported 100 of 100 objects as unreadable and no unchecked disk, and `--force-unfreeze` did not refuse. The same happens if the node's configured disk was drained and pulled since the backup. Mounting the disks, or `disk add`, recovered all, also after the unfreeze. | Open |
| 40 | **Finding 34 remains until `fsck` or the scrub has run.** After a job of the old archiver on upgraded nodes, a restore of the upgrade's own backup with two nodes lost left 49 of 400 objects unreadable. The changelog says that only an older backup needs the manifests. | Open |
| 31 | The write window | Partly verified. Loads at a declared 4 Mbit/s had 12 and 21 window probes, against 141 and 171 on eba8adc. They abandoned no block, but eba8adc abandoned only one. |
| 33 | Retired stripes are deleted at once | All 21,771 reads were exact, without retries, while 206 stripes were retired, 48 with two nodes down. The footprint was not measured. |
| 34 | Parities without a manifest | Verified after a job, a drain and repair by 683996b, with the scrub in place of `fsck`, and with damaged manifest files. The seven manifest variants passed again. |
| 35 | Added disks | Verified, also with a replaced added disk, and with two successive ones under stopped and running nodes |
| 36, 37 | A voter before the CA's start; a replaced disk | Verified: no proposal, and 991 PUTs each within 0.5 s; the unfreeze needs no restart |
| 38 | Swapped directories | 2 files were left in place of 136; the scrub had reported both as missing during the swap. A swap on all four nodes at once left none, and every object was exact. |

| Run | Result | Peak of the cap |
|---|---|---|
| losses-slow 9502 | **Failed** with three `orphan` entries after the 300 s to settle. Transfers were still running: of their nine files, four appeared in the last 5 s and five had no creation event. 1,077 of 269,713 reads got a 503, all within 90 s in which metadata commits timed out at a load average near 260; CPU shortage is the likely cause, and is unconfirmed. 1,289 writes failed. | 0.915 |
| The same with `--quick`, to end within the repair delay | No violation, failed read or unrepaired file; 123 writes failed | 0.901 |
| drops-pause 9827, audit-photos 8901, audit-recombination 8902, audit-failover 8903 | No violation, failed request or unrepaired file | 0.837, 0.943, 0.925, 0.940 |
| `test_audit.py` 8920 with 4 rounds: 2,534 operations | No violation | |
| Rolling upgrade from 683996b: 6,156 operations | No violation and no failed request | |
| Simulation, seeds 890001 to 893000; `test_wall_clocks.py` | Passed | |

The lab ran with one more listing after each scan that lacked a piece. All 87 such pieces had been retired (85) or replaced (2) by then, so the transient
`missing-piece` is a listing race. **The cause of the earlier `unrepaired_files` of 9502 is still unconfirmed**, because both runs ended with none.

Six more loads for finding 31, three for each commit, shared three cores and were stopped after 270 s. By then 42e9eb4 had abandoned 2, 1 and 1 blocks, and
eba8adc 0, 0 and 3. Five runs of the variants of finding 35 stopped on errors in the script, which was corrected.

No changed test is less strict. `test_wall_clocks.py` now expects a writer before the CA's start to exit, and checks the tolerance on a gateway and a node.
Of the five untrue statements, three are now true. That every object of a backup becomes readable has the exceptions 39 and 40, and swapped mounts can still
leave a few files for the quarantine.

Not audited: power loss, separate machines, 1,000 nodes, failing or hanging disks, a real shift of etcd's clock, and the write window on other kernels.

### Repeat on de30680

A model that wrote none of the product's code reviewed the changes since 42e9eb4 and repeated part of the runs. **No read was wrong, no process crashed and
no run exceeded the cap. The new disk lists can give a node another node's disk (41).** The runs shared 32 cores with CI. During losses-slow the load average
was 11 to 142, with a median of 65.

| | Finding | State on de30680 |
|---|---|---|
| 41 | **A stale `disk-list` is trusted, without any restore.** A removed disk lost its `identity` and `pieces/` but kept that file, and was added to another node. That node got records of the first node's disks. Sharing its host, it also accepted its live disk, rewrote the identity and, with the owner running, deleted its files after the 5 s quarantine. Every object stayed exact. | Open |
| 39 | An added disk that is unmounted during a restore | Verified: it is an `unchecked_disk`, and `--force-unfreeze` refuses. If the node has no earlier disk left, nothing names it and the unfreeze is not refused; the documented `disk add` recovered all 100 objects. |
| 40 | No manifests until `fsck` | By reading, the changelog covers it, because only a job of 683996b creates stripes. The ban on jobs is in step 5, but must hold from step 3 on, for nightly jobs too. |
| 38 | Files left by swapped directories | Two runs left none, so the two original files were not tested. Two planted ones were deleted after a 5 s quarantine, but only after a restart: a running node does not list a subdirectory of `pieces/` that something else created. |

| Run | Result | Peak of the cap |
|---|---|---|
| losses-slow 9502, once | No violation or failed read; 233 writes failed; 55 `unrepaired_files` | 0.933 |
| audit-photos 10101 | No violation, failed request or unrepaired file | 0.953 |
| `test_audit.py` 10120 and the rolling upgrade | **Both failed to start**: the address reservation of 2ca19e4 took a port of the second gateway. c72b8ec moved it. | |
| The same on c72b8ec: 4 rounds with 3,989 operations; 8,640 operations | No violation; no request failed in the upgrade | |
| Restore after `disk replace`, with running nodes | Every object was exact, also with two nodes down | |
| One restore with a variant on each node | An unmounted configured disk was `absent`, and one that was added and removed left no record. A foreign disk and a clone were refused and kept their files. A damaged list was ignored, so its disk needed `disk add`. A replacement that was mounted late did not retire its predecessor, contrary to the manual; the advised `disk remove` did. Every object was exact. The first run stopped on an error in the script. | |
| A stale list, with the first node running and stopped | Finding 41 in both | |

**The 55 unrepaired files fit their 10 min repair delay.** The last scan ended 596 s after the kill, and stripes that survive two or three more losses were
decoded from 602 s on. The last repair of a block with less margin was at 201 s. The lab counts these files without naming them, so they were not matched
one by one.

**The failure of losses-slow on 42e9eb4 stays on record. Its logs point to CPU starvation, and show no product fault:**

- The metadata writer changed before any fault, and the median read already took 1.2 s. It took 10 to 15 s in the two minutes of the 503s, and 8 ms two
  minutes later, with the job still running and the same nodes lost.
- The orphans were copies in transit, by all signs the rebalancer's, which logs no moves. After the last repair step, about 130 files appeared, nearly all
  in the slow racks, and as many were deleted elsewhere as `replaced`. The lab counts such a copy as an orphan, so any run that outlasts `rebalance_delay`
  can fail this way.

No changed test is less strict. Not audited: the other lab scenarios, the simulation, a run of the upgrade steps for finding 40, lists in the format of
42e9eb4, power loss and separate machines.

### Repeat on a509fa5

A model that wrote none of the product's code reviewed a509fa5 and repeated a few runs. **No read was wrong, and finding 41 is fixed as reported, but a
variant remains (42). The rolling upgrade failed (43).** The runs shared 32 cores at load averages of up to 141.

| | Finding | State on a509fa5 |
|---|---|---|
| 42 | **While deletes are frozen after a restore, a node without blocks accepts another node's disk, and trusts its list.** A removed disk kept its `identity` and was added to such a node. Sharing the first node's host, it also took that node's live disk, rewrote the identity and adopted the copies. `fsck` then reported an `unchecked_node` and refused to unfreeze, so no file was deleted. `CheckOwner` makes this exception; `docs/disks.md` says that such a disk is refused. | Open |
| 43 | **Two PUTs got 503 in the rolling upgrade**: `CommitAppends: every block was sealed or refused`, which an upgraded gateway returns once a write is 30 s old. The cause is unknown, and the tool deletes its logs. By reading, a509fa5 does not touch that path. | Open |
| 41 | A stale list on a disk with a new identity | Verified with the first node running and stopped: it keeps its disk, identity and files |
| 39 | An added disk that is unmounted during a restore | Verified: it is an `unchecked_disk`, and `--force-unfreeze` refuses |

| Run | Result |
|---|---|
| `test_audit.py` 11120 with 4 rounds: 2,823 operations | No violation; 798 requests failed during the faults |
| Rolling upgrade: 4,591 operations | **Failed** with finding 43. No violation, and `fsck` passed. |
| The same with its logs retained, for diagnosis | No result. The auditor's 3 min timeout ended it, about 70 s into the step that restarts the second gateway while jobs run. |
| Finding 41, twice; finding 39; the restore with a variant on each node | All 100 objects were exact in each. The restore behaved as on de30680. |
| A removed disk with its `identity`, added to another node without a restore | Refused; every object was exact |
| The same after a restore, to a node without blocks, with and without `--force-unfreeze` | Finding 42 in both; every object was exact |

Not audited: the lab scenarios and so the cap, the simulation, recovery from finding 42, disks of format 1 with lists, power loss and separate machines.
The new test was read, but not run.

### Repeat on 2e38cd1

A model that wrote none of the product's code reviewed 2e38cd1 and repeated a few runs. **No read was wrong, and finding 42 is fixed. Finding 43 is a
livelock in the gateway that needs no upgrade and no fault; it is open, as is finding 44.** The runs shared 32 cores at load averages of up to 154.

| | Finding | State on 2e38cd1 |
|---|---|---|
| 42 | Another node's disk is accepted during a freeze | Verified. By reading, the exception remains for a disk that no owner's record has, such as one of format 1. |
| 43 | **A PUT of nearly a packed block's size retries for up to 30 s and gets 503, if the open block was deleted.** To reproduce it on a new cluster, PUT 4,097 bytes, delete them and PUT 65,430 bytes. By reading: the write spans two blocks, and `CommitAppends` refuses the first. It creates the second and releases it as unused, but omits it from `refused_block_ids`. The gateway starts the retry in that deleted block, and so on until the write fits in one block. No acknowledged data is affected. | Open; reproduced |
| 44 | **During an upgrade, an archiver of 0.1.0 reports healthy copies as damaged** (`payload checksum mismatch`). By reading, it does not seal an open block, and refreshes its checksum but not its length. Both runs with logs show it: 12 copies of one block on a509fa5, and 27 of three here, where a job took 75 s. In both, a loss margin fell to 0 before repair restored it. | Open |

By reading, finding 44 loses no data. A commit checks each copy's length, checksum and fingerprint against the current record. Gateways still read a damaged
copy, repair can adopt it again, and it is dropped only for a verified replacement or from a fully protected block. It does not explain finding 43, although
the seal that it causes can be the first refusal.

| Run | Result |
|---|---|
| Finding 42, with and without `--force-unfreeze` | Refused in both. The owner kept its identity and files, a plain `fsck` ended the freeze, and all 100 objects were exact. |
| `test_audit.py` 12120 with 3 rounds: 3,342 operations | No violation; 17 requests failed during the faults |
| Rolling upgrade from 683996b with its logs retained: 6,736 operations | No violation or failed request, but three requests took 4.6, 12.5 and 16.9 s. This run was for diagnosis; **the failure on a509fa5 stands.** |
| Finding 43 on three nodes, with one client: a PUT of 65,535 bytes without the delete, and PUTs of 30,000, 65,535 and 65,430 bytes after it | 0.06 s; 0.05 s; 8.6 s and 1,518 deleted copies; **503 after 30 s**, with the same message, and 2,841 deleted copies |

The failed upgrade left no logs, so its cause is inferred: its clients overwrite and delete objects, and write 65,535 bytes into blocks of 64 KiB.

Not audited: the lab scenarios and so the cap, the simulation, nodes and disks added since the backup, disks of format 1, finding 43 with larger blocks,
finding 44 with a node failure, power loss and separate machines. The new test was read, but not run.

### Repeat on ac65e45

A model that wrote none of the product's code reviewed ac65e45 and repeated a few runs. **No read was wrong, and finding 43 is fixed. Finding 44 remains,
but the changelog's upgrade procedure avoids it.** The review found no defect: abandoning a block only seals it at the next write, and `meta` still checks every
append. The cost is that a retry can seal a partly filled block that other writes share. The runs shared 32 cores at load averages of about 70 to 105.

| | Finding | State on ac65e45 |
|---|---|---|
| 43 | A PUT retries for 30 s after the open block was deleted | Verified |
| 44 | An archiver of 0.1.0 reports healthy copies as damaged | Covered by step 3 of the upgrade in `CHANGELOG.md`, which forbids jobs until the upgrade ends. By reading, 0.1.0's scrub takes the length and checksum from one record, so it is not affected. **Nothing enforces that step**, and `tools/check_rolling_upgrade.py` itself runs jobs while the gateways restart. |

| Run | Result |
|---|---|
| `test_audit.py` 13130 with 3 rounds: 4,100 operations | No violation; 19 requests failed during the faults |
| Rolling upgrade from 683996b: 7,264 operations | No violation or failed request. **Finding 44 recurred:** 12 copies of one block were reported over 65 s, and a loss margin fell to 0. The final `fsck` found no problem. |
| The same without jobs during the upgrade, with `scrub_interval = "3s"` and 15 s of load after each gateway's restart: 11,908 operations | No violation or failed request, and no checksum mismatch in any log |
| The four PUTs of finding 43, as on 2e38cd1 | Exact, in 0.06, 0.08, 0.16 and 0.16 s, with at most 6 deleted copies each |
| Six sizes from 61,500 to 131,000 bytes: after a delete, after a job sealed the open block, and as a multipart part that replaces an emptied one. Also 14 PUTs of 65,535 bytes after a nearly full block, which were meant to span three blocks but spanned two. | All 32 exact, within 0.21 s each; `fsck` found no problem |
| 65,535 bytes under a key of 1,000 bytes, three times each after the open block was kept, deleted and sealed by a job. With the block kept, the object spans three blocks. | All 9 exact, within 0.14 s each; `fsck` found no problem |

Not audited: the lab scenarios and so the cap, the simulation, finding 43 with larger blocks, the change's effect on how full blocks are, finding 44 with a node
failure or a job paused before the upgrade, power loss and separate machines. The last two runs were not compared with 2e38cd1. The new test was read, but not run.

## Seventh audit

A model that wrote none of the product's code repeated the audit on 78715db, after overlapping compaction windows, minimum rates for running flows,
catch-up for two-segment frames, the slow uplinks' reserve and the 3 ms write window. **No run lost data, gave a wrong answer or exceeded the cap, and
a review of those changes found no way to. It found two stalls (31 and 32).** The runs shared 32 cores at a load average of up to 60, so their times mean little.

### Findings

| | Finding | State on 78715db |
|---|---|---|
| 31 | **The 3 ms write window stalls appends on links that are much faster than declared.** While the lab loaded 400 MiB over unshaped links declared at 20 Mbit/s, the gateway abandoned 0, 18, 27, 41, 49, 52 and 53 blocks; with 10 ms, five times 0, 2 and 5. TCP window probes, counted in four runs each, rose from 0-5 to 34-275. In other runs, appends waited for over 4 s. No PUT failed, and no block was abandoned in the next 28 s on shaped links. | Open |
| 32 | While the metadata writer's clock is 400 days behind, before the certificates' start, it refuses new TLS connections and stays the writer. `stripe list` failed four times in 60 s, and worked once that voter was stopped. S3 requests continued. | Open |
| 24 | Three nodes without free inodes stay `up` and keep their copies, and PUTs and archival continue. 83 stripes were still due for compaction after 25 s, and were compacted once inodes were freed. | Verified |
| 28 | All nodes log the leader's lower `disk_share` without a restart, and so does one that restarts with a higher share in its file | Verified |

### Runs

| Run | Result | Peak of the cap |
|---|---|---|
| losses-slow 9502 | No violation and no failed read; 210 of 3,546 PUTs timed out. The job took 209 s. Compaction used about 290 of the 300 s to settle. | 0.908 |
| drops-pause 9827, audit-photos 7701, audit-recombination 7702, audit-failover 7703 | No violation, failed request or unrepaired file | 0.916, 0.946, 0.927, 0.939 |
| Nine share changes between 0.02 and 0.55, uplinks of 16 and 40 Mbit/s, reads of 128 to 512 KiB, killed nodes and leader, `--quick`: 7704 with 26 Mbit/s of uploads, 7705 with 1 | No violation and no failed read; 55 of 1,133 PUTs timed out in 7704 | 0.926, 0.959 |
| `test_audit.py` 7720 with 4 rounds: 3,690 operations | No violation | |
| Rolling upgrade from 683996b: 9,469 operations | No violation and no failed request | |
| Simulation, seeds 770001 to 774000 | No violation | |
| Eight variants of compaction, with 115 to 154 stripes so that windows may overlap: killed nodes; killed archivers and voters; two wiped nodes; corrupt and emptied pieces; two swapped disks; two voters' and both archivers' clocks 400 days ahead and 12 h behind; a full cluster, with and without kills | All 34,028 concurrent reads were exact. At most one stripe stayed due, no file leaked, and every object was read with a rack down. | |

Six more runs gave no result, and were started again:

- Seeds 7704 and 7705 each stopped once after loading, because the lab rejects a partial block, such as finding 31 leaves. 7704 then ran with blocks of up to
  1 MiB in place of 2 MiB. Its first run, without `--quick`, was stopped before the job.
- The clock variant first used 400 days behind, and met finding 32.
- Two variants were wrong: one omitted `disk replace` after a wipe, and one did not count the files on separate mounts.

Not audited: power loss, separate machines, 1,000 nodes, restores, emulated hard disks, the peak footprint of overlapping windows, and the write window at
round trips above 3 ms. The PUT timeouts were not compared with an earlier commit.

### The changed tests

| Test | Change | Verdict |
|---|---|---|
| `test_s3_faults.py` (fdf1d1b) | Repeats the read until it meets a corrupt slice | As strict: every read is compared, and the counter must rise |
| The lab's `elapsed_s` (d757269) | Ignores the unlink of a stripe's own piece | As strict: such a block gets a later unlink or the end of the command. No test covers it. |
| The lab's `unrepaired_files` (d757269) | Omits a block whose files are all on down disks, if another block holds the range in three reachable files | As strict with up to two lost disks: a block that awaits repair has a reachable file, and still counts |

### Repeat on 9d7c9e0

A model that wrote none of the product's code repeated part of the audit after the fixes of findings 31 and 32. **No run lost data, gave a wrong answer or
exceeded the cap. Compaction's peak footprint exceeded the documented range (33), and the check of finding 31 was inconclusive.** Every run is listed, and
none was repeated. They shared 32 cores at a load average of 11 to 61.

| | Finding | State on 9d7c9e0 |
|---|---|---|
| 31 | The write window stalls appends | Changed in 63437aa; **not verified**. Eight runs abandoned no block, but five runs of 78715db abandoned only one, so they did not reproduce the stall. Links declared below 20 Mbit/s were not checked for it. |
| 32 | The writer's clock is 400 days behind | Fixed in 2637c95; verified on a new cluster. `stripe list`, PUTs and GETs worked four times of four. Earlier certificates keep the limit, as `docs/configuration.md` says. |
| 33 | **Compaction's footprint peaked at 2.555 times the live bytes.** `docs/compaction.md` and `docs/performance.md` give up to 2.16, and all three rounds exceeded that. | Open. One run, under load and without a comparison with an earlier commit, so the cause is unknown. |

| Run | Result | Peak of the cap |
|---|---|---|
| losses-slow 9502 | No violation and no failed read; 205 of 3,079 PUTs timed out. The job took 158 s, and the disks settled in 126 s. **35 files were unrepaired**, against 0 on 78715db. This run ended 7 min after the losses, within the longest repair delay of 10 min, and that one after 11 min. The files' loss margins were not checked. | 0.934 |
| audit-failover 7903 | No violation, failed request or unrepaired file | 0.932 |
| `test_audit.py` 7920 with 4 rounds: 5,798 operations | No violation | |
| Rolling upgrade from 683996b: 9,894 operations | No violation and no failed request | |

The runs for finding 31 loaded 400 MiB as before. None had a violation or a failed request, and the highest peak was 0.939 of the cap.

| Commit | Cores | Seeds | Abandoned blocks | TCP window probes |
|---|---|---|---|---|
| 9d7c9e0 | 32 | 7810, 7820, 20, 21, 7931 | 0 in each | 0, 0, 2, 0, 0 |
| 78715db | 32 | 7810, 7820 | 0, 1 | 0, 0 |
| 9d7c9e0 | 3, shared with the next row's run | 7941 to 7943 | 0 in each | 0, 1, 1 |
| 78715db | The same 3 | 7941 to 7943 | 0 in each | 1, 3, 0 |

`benchmarks/compaction.py --seed 7901` archived 16,714 objects at a footprint of 1.439 times the live bytes. At the end, `fsck` found no problem, and every
byte was exact with a rack down.

| Delete of 20% | Footprint afterwards | Peak | Rewritten | Payload between racks, per rewritten byte | All sent bytes, per rewritten byte |
|---|---|---|---|---|---|
| First | 1.603 | 2.175 | 341 MiB | 1.166 | 1.353 |
| Second | 1.537 | 2.527 | 463 MiB | 1.159 | 1.370 |
| Third | 1.580 | 2.555 | 331 MiB | 1.132 | 1.372 |

## Sixth audit

This continues the fifth audit, by a model that wrote none of the product's code. It covered what that one left out, checked the fixes of its open
findings, and ran on [separate machines](separate-machines.md). **No run lost data or gave a wrong answer. It found one way to exceed
the cap (28), one stall (29) and one erosion of placement (30); all are fixed. The full repeat ran on a4f0b3b, and shorter ones on
74e5423 and on fea1196, the last change to the product. On 74e5423, losses-slow 9502 met its job timeout but failed the final check for orphans.** Local runs shared a machine at a load average of 60 to 230, so their times mean little.

### Method

The variants were scripted on clusters of up to 28 nodes, most with packed objects of 256 bytes to 256 KiB. They are not in the repository, apart
from the tests that came with the fixes.

| Kind | Variants that passed |
|---|---|
| Maintenance mode | Writes, archival and compaction beside a rack in maintenance, across a restart of both archivers and three voters; a disk lost in that rack; two more nodes lost while it is off; four concurrent commands, of which one was accepted; a refusal because other nodes are down |
| Rebalancing | Three new racks fill while sources, destinations and archivers are killed or wiped and objects are deleted; concurrent moves into one rack (finding 30) |
| Access keys | 31 requests outside a key's buckets or rights, among them copy sources with `..` and another bucket's upload ID; a revocation while the gateway is paused; no metadata |
| `max_deleted_age` | Deleted, overwritten and aborted bytes in open, replicated and archived blocks, also across a restart of the archivers. With an age of 3 s, no piece file held them after 13 s. |
| Large copies | 400 MiB, while the source is overwritten, deleted or archived, or nodes, the gateway or three voters are killed. The target was the whole old or the whole new object. A copy that could not finish returned an error. |
| `disk_share` | audit-photos on emulated disks with a share of 0.05 (finding 29). After the fix the peak was 1.04 of the share, within the documented 8%. |
| Restores with lost nodes | 18 cases: stripes that mix blocks from before and after the backup; one and two compactions; parities that repair rebuilt or a drain moved; corrupt files; a lost rack; losses after the restore and after the unfreeze; snapshots; two restores; a killed `fsck`; deletes and a job during the freeze |
| Restores with changed disks | A disk replaced once or twice, a machine replaced, a disk added and another removed |

### Findings

| | Finding | State on fea1196 |
|---|---|---|
| 19 | New voter machines that started on empty mounts refuse their real directories | The message names `joined/NAME` and the remedy (d637cf9); verified. It still needs an operator. |
| 20 | A client that stops reading keeps its connection for minutes | Kept on purpose, and documented in `docs/s3.md` |
| 22 | A disk replaced since the backup blocks the unfreeze | Fixed in 4e0ac89; verified |
| 23 | **A restore discarded later parities**: 90 of 1,000 objects were unreadable with two nodes lost | Fixed in 429af01; verified. Parities that 683996b wrote have no manifest, so a backup from before the upgrade keeps this limit for them. |
| 24 | A disk without free inodes counts as failed | Fixed in 4017a58; not verified independently |
| 25 | Nodes exit at their start if a voter is left on 683996b | 10f3ddd did not fix it, since that voter answers `PERMISSION_DENIED`: 10 of 24 nodes exited. Fixed in c64d428; verified. **While that voter is the writer, most GETs still fail**; the documented order of the upgrade avoids this. |
| 26 | Compaction with few stripes leaves 2.1 times the live bytes | 1.76 to 2.02 since 5407528, by its author's measurement |
| 28 | **The cap was ten times too high** after `uplink` was lowered in the file, until the nodes restarted, and again when one node restarted with an old file. By reading, `disk_share` also had two owners. | Fixed in edca5c4 and 5464686; the first is verified, by the leader's cap metric |
| 29 | A disk request that hung for 12 s was charged to archival in full. At a share of 0.05, that disk then served no archival, compaction or delete for four minutes, while it counted as healthy. | Fixed in 24b6a7f; the same run passes |
| 30 | **Rebalancing put two parities of a stripe in one rack**: 3 of 20 stripes when a rack was added. Concurrent moves each checked an old record. The rack limit held. | Fixed in cb96120; verified. Stripes that were moved before stay as they are. |

The simulation's author found another: a PUT could commit a replica that a disk rollback had shortened (7f8a5c9).

Every "Limits" entry and warning in `docs/` was read again. With default settings and at most two nodes or voters lost, none loses data or breaks the cap,
apart from the old parities of finding 23. A rack in maintenance and one more node can make a stripe unreadable until either returns.

### Runs

| Commit | Runs | Result |
|---|---|---|
| d4f6d73 | Real power loss; 1,000 nodes; the first five kinds of variant | No violation |
| d8b8b76 | audit-photos 6301 with emulated disks | Finding 29; stopped without a report |
| 4b7b34a | `test_audit.py` 6401; drops-pause 9827 | No violation; peak 0.915 of the cap |
| 4b7b34a | losses-slow 9502 | **Failed**: the job missed its 420 s timeout, and finding 30, which the lab also reported as two early deletes. One orphan entry listed moves in progress. |
| 66100a4 | 1,000 nodes | No violation |
| 1590153 | audit-photos 6301 with emulated disks | No violation; peak 0.934 |
| a4f0b3b | `test_audit.py` 6510-6512 with 4 rounds: 13,897 operations. Rolling upgrade from 683996b: 6,133. All 37 variant tests, with a new seed. | No violation; no failed request in the upgrade |
| a4f0b3b | audit-photos 6501, audit-recombination 6502, drops-pause 9827, losses-slow 9502; real power loss | No violation and, in the lab, no failed read; peak 0.947. 9502's job took 388 s. 9827 was starved of CPU and peaked at 0.71. |
| 74e5423 | `test_audit.py` 6520 with 4 rounds: 8,654 operations. Rolling upgrade: 9,298. Real power loss. | No violation; no failed request in the upgrade; peak 0.948 |
| 74e5423 | drops-pause 9827; audit-failover 6503 | No violation and no failed request; peaks of 0.914 and 0.935 |
| 74e5423 | losses-slow 9502 | The job took 284 s, the cap peaked at 0.890 and no read failed. **Failed** with one `orphan`: an unfinished file on a running node when the 300 s to settle ended. Rebalancing and compaction were still running, so it is probably a transfer in progress; that was not confirmed, and the run was not repeated. |
| fea1196 | `test_audit.py` 6620 with 4 rounds: 3,935 operations. Rolling upgrade: 10,696. audit-photos 6601. | No violation; no failed request in the upgrade or the lab; peak 0.930. The lab counted one unrepaired file, which was not examined. |

The files of 9827 and 9502 are reconstructions, since the fourth audit's were not kept; they are unchanged since they were committed. 9502's job
also missed its timeout in the scheduler's author's run on 00c7921.

Not audited: power loss together with a restore; the cap of a machine after its power loss; the variants of the fifth audit on identity, damage, full disks
and clocks, which were not repeated.

### The changed tests

| Test | Change | Verdict |
|---|---|---|
| The simulation (d8b8b76) | Duplicates, the lease bound, elections and required events are back | As strict as 683996b's. The planted early reuse of capacity has no counterpart; planted in `plan_execution.cc`, it failed 6 of 12 seeds. |
| Test clusters (130ca1f, c39b3e2) | Pack objects by default | Same assertions, on the default write path |
| `test_archive_recombination.py` (8a029ee) | Four fast racks in place of two | Same assertions |
| `test_packing.py` (4b7b34a) | No longer stops all three holders of a block | As strict |
| `test_metadata_rollback.py` (853ee3d, 939e6c1) | Waits for open writes and tombstones before the snapshot | As strict |
| `test_compaction_packed.py` (7e8df5c) | One old stripe may stay | Weaker by that stripe, under the documented conditions, which it asserts |
| The lab (429af01, 8c26274) | Skips a parity's manifest; lists the stripes once more at the end | As strict. The lab does not check the manifest. |

### Wrong alarms

- On separate machines the audit's client reported an undocumented error. A copy had failed after 3 s, so with status 200 and an `Error` document, as `docs/s3.md`
  says. The client now checks that document's code, and still reports any code but 404, 412 or 503. The auditor wrote this change.
- A run of 9502 reported 29 early deletes and failed two-loss checks, all within a second of two compaction commits that the lab had not listed.

## Fifth audit

After 683996b came peer and disk identity, open blocks, compaction by shortening, several disks per node, recombination and one
scheduler. A model that wrote none of the product's code audited them as they landed, on one machine at a load average of 15 to 200.
That model also maintained the lab's checker. **It found one way to lose data and one to return wrong bytes (21 and 25); both are
fixed. The full repeat ran on bef279a, before those fixes, and a shorter one on 7e20157, the last commit audited.**

### Method

The lab and `test_audit.py` recorded histories under faults. The new schedules are `scenarios/audit-photos.toml`,
`audit-recombination.toml` and `audit-failover.toml`. Operators' mistakes were scripted on clusters of 24 nodes with packed
objects of 256 bytes to 900 KiB, and each ended by comparing every object. Those scripts are not in the repository.

| Kind | Variants that kept every object |
|---|---|
| Identity | One or two voters of another cluster, or half the nodes on empty mounts, at the first start after an upgrade; swapped voters and nodes; disks swapped or unmounted under running nodes; stale clones and symbolic links as further disks; `disk replace` of twelve intact disks, then `disk add` |
| Failure domains | All racks but one drained, under three placements. A node with data is refused in another rack. |
| Restores | One backup restored twice, with open blocks, archival, compaction and a drain since; backups from between three rounds of compaction; with gateways and nodes left running; with twelve disks unmounted; voters on snapshots and then on their current disks again; objects that hold the payloads of shortened blocks |
| Damage | Pieces emptied, extended, swapped, given another file's cell, or replaced by a directory or a link loop; compaction of corrupt sources; flipped bytes in two voters' tables, of which one offset in four was read |
| Full disks | Four rounds of filling with photos, then 60% deleted; other files taking all bytes or all inodes of every disk |
| Clocks | Two voters 400 days ahead or behind; three ahead; all five a day off; one machine with every role eleven years ahead. Uploads were refused in the last three cases until the clocks were corrected. |
| Versions | A cluster of 683996b with a job and a multipart upload in progress: opened, archived, repaired, compacted and restored from its own backup. Gateways, archivers or nodes left on 683996b; a downgrade. |

### Findings

| | Finding | State on 7e20157 |
|---|---|---|
| 18 | A configuration with `[node] task_threads` stopped the nodes at the upgrade | Fixed in c3b489f; verified |
| 19 | Five new voter machines that start once on empty mounts refuse their real directories afterwards. The message did not name `joined/NAME`. Nothing is deleted. | Not repeated |
| 20 | A client that stops reading is cut off after 119 s, where 683996b took 20 s | Not repeated |
| 21 | **Two holders of an open block returned with old disks, and the reconcile accepted their short files.** Nothing was repaired, and the next loss took acknowledged objects. | Fixed in 49efa86; verified |
| 22 | After a restore, a disk that was replaced since the backup keeps its running node an `unchecked_node`, and `--force-unfreeze` is refused. Objects are readable. | Open |
| 23 | A restore discards the parities of later stripes. With two of 24 nodes dead before repair had made replicas, 90 of 1,000 objects were unreadable. | Open |
| 24 | A disk without free inodes counts as failed, until it has some again | Not repeated |
| 25 | **With one voter left on 683996b, 55 of 433 GETs returned a wrong body with status 200** | Fixed in dc72be1; verified. That voter now aborts. A node that asks it before then still exits, and 48 GETs failed in that run. |
| 26 | After three deletes of 30%, compaction left 13.8 MB of parity for 12.7 MB of data: 2.13 times the live bytes | Open |
| 27 | The upgrade check could not start 683996b. Once it could, jobs that ran back to back made PUTs fail with "the block was sealed". | Fixed in 8afbaa2 and 2632f8a; verified |

### Runs

| Commit | Runs | Recorded | Result |
|---|---|---|---|
| 619f47f to eb5037b | Lab seeds 4401, 4411, 4430, 4440, 4441 and 4460, the last with hanging, slow and failing disks; `test_audit.py` 4501 | | No violation; peak 0.932 of the cap. Five more lab runs are under [wrong alarms](#wrong-alarms-1). |
| bef279a | audit-photos 4470, audit-recombination 4450, audit-failover 4451, audit-drops-pause 4452 | 70,344 requests, 38 faults, no failed request | No violation; peaks of 0.941 of the cap and 0.958 of the repair share |
| bef279a | `test_audit.py` 4502-4504 with 4 rounds | 23,682 operations, 273 with an unknown outcome | No violation |
| bef279a | 14 of the variants: restores, compaction, disks, a clock, a full cluster and 683996b's data | | Every object was intact |
| 7e20157 | audit-drops-pause 4480; `test_audit.py` 4505 with 4 rounds | 6,272 operations in the latter | No violation; peak 0.926 of the cap |
| 7e20157 | Rolling upgrade from 683996b; findings 21 and 25 | 12,575 operations in the upgrade | No violation and no failed request in the upgrade |

### Verdicts

| Promise | Source | Verdict |
|---|---|---|
| 1. Replicas outlive the commit, also in compaction and recombination | design, guarantees | Held |
| 2. Exact bytes, whole stripes, linearizable keys and listings | design, guarantees, s3 | Held since finding 25 was fixed |
| 3. Any two nodes may be lost, also with open blocks | design, guarantees | Held since finding 21 was fixed, except just after a restore (23) |
| 4. The cap, across takeovers, disk stalls and share changes; `repair_share` | design, guarantees | Held |
| 5. 14 pieces on 14 nodes, within the rack limit | design, guarantees | Held |
| A wrong disk or voter is refused; no one clock does lasting harm; a full cluster frees space | disks, metadata, compaction | Held |
| A restore returns every object of the backup that was not deleted | metadata | Held while all nodes run |
| Data of 683996b opens whole; a rolling upgrade serves throughout | changelog, operations | Held since findings 18 and 27 were fixed |
| Power loss, `disk_share`, maintenance mode, rebalancing, access keys, `max_deleted_age`, large copies, speed goals | | Not audited |

Of the documented limits, finding 23 is the only one found that loses data with default settings and no more than two nodes down, apart from
losses of three or more voters' disks. None breaks the cap at the default share.

### The changed tests

| Test | Change | Verdict |
|---|---|---|
| `test_s3_protocol.py` | `min_transfer_rate = "256KiB/s"` | Same assertions, but it hides finding 20 |
| Test clusters | `pack_objects = false` unless a test asks | As strict, but most crash tests no longer run the default write path. The audit, S3 and compaction tests do. |
| `test_s3_faults.py`, `test_full_cluster.py`, `test_repair.py`, `test_node_disk.py` | Offsets and paths of format 2; a short `quarantine`; `disk replace` | As strict |
| `test_init.py` | The warning about shared hosts became a refusal in `test_identity.py` | Stricter |
| `test_compaction.py` | Expects a new stripe in place of replicas | As strict |
| `ScarceUplinksSendOnlyBlocksThatHaveNoOtherWayOut` | Runs without recombination | Its limit is unchanged; it no longer covers the default |
| Scheduling unit tests | Those of deleted mechanisms are gone | The cap, completion and deadlock assertions remain |
| The simulation | Runs the real roles | Durability, bytes, parity and the cap are as strict. It no longer duplicates messages, checks that a deposed leader has stopped, or requires that a schedule reaches an aborted attempt or an unanswered commit. |

These verdicts come from reading the changes; no protected code was removed to see a test fail.

### Wrong alarms

- The checker took the trailer of a shortened block without frames for bytes past its value, and failed three runs.
- Five reads looked like lost objects. The script had recorded their deletes only after the response; with the order corrected there were none.
- Two runs ended with `orphan` or `unfinished-compaction` because they allowed 100 s to settle in place of the default 300 s, and compaction was still running.
- The reproduction of finding 21 once passed without a fix, because its own reads or the scrub found the short files. It now has neither.

## Fourth audit

After 0f76882 came repair steps that are chosen again or cancelled, link claims by urgency, an ID for each delete freeze, and
the revocation of a held attempt's rates. A model that wrote none of them read those changes and repeated the third audit with
new seeds. **The last commit audited is 5379468. No run lost data or gave a wrong answer. Two lab runs failed: findings 16 and 17.**

### New schedules and checks

| Name | Faults |
|---|---|
| losses, rack-loss | Two nodes or a rack are lost permanently during archival, with 2 to 4 deletes and 2 overwrites a second, while leaders fail |
| slow-repair, losses-slow | Two nodes are lost beside three slow racks, where transfers outlast the 2 s recheck. In losses-slow, customers saturate those uplinks |
| flapping | Racks return while their copies are rebuilt, and one node is wiped |
| Freeze race | Two `fsck` processes, one with `--force-unfreeze`, are stopped during a freeze. A backup that holds that freeze is restored, and they resume. On 0f76882 this deleted 60 orphans without a report |

The lab's checker was made stricter for these runs: a file that is still in use on a lost node is a violation. Repair traffic
was also compared with `repair_share` in every 1 s window.

### Runs on 5379468

| Runs | Recorded | Result |
|---|---|---|
| 26 lab runs: seeds 9801-9819, 9824-9829 and 9502 | 314,291 requests, 198 faults; no failed read, 385 failed writes; 2,552 repair and compaction transfers, and 104 cancelled ones | Findings 16 and 17. The other 24 had no violation and peaked at 0.946 of the cap. Repair peaked at 0.950 of its share and left no file unrepaired. The zone test accepts all 26 histories |
| `test_audit.py`, seeds 9820-9823 with 6 rounds | 27,038 operations, 30 with an unknown outcome | No violation |
| Metadata 9830; flushes 9840; upgrade from 0f84196 under load, 9831, and from a stopped cluster | 19,485 operations; 91 overwrites across 2 power losses and 4 kills | No violation; equal databases |
| Nightly window and restore 9841; freeze race 9842 | 2,157 writes before the backup | All readable; both stale `fsck` runs report `stale_check`, and no file is deleted |
| 14 separate machines, seed 9601: 6 power losses (two of every server), 3 partitions and 2 pauses in 245 s; a node and a voter wiped, a voter rolled back | Lab: 14,075 requests, 271 stripes; 628 reads and 32 writes failed. Audit: 10,600 operations, 280 stripes, 37 reports of `fsck` | No violation, no leaked file, a clean `fsck`. Uplinks peaked at 0.955 of the cap and 0.919 of the repair share. Each server lost 62% to 81% of its unsynced lines |

An earlier pass on ae20918 was stopped when the link claims were added. Its 17 complete lab runs had no violation, but two jobs
timed out: losses-slow, and low-share (seed 9710), where 116,894 reads failed at a load average of about 200. That was not examined
further; low-share passed on 5379468 with seed 9810.

The third audit's verdicts stand, and `repair_share` held too. Not audited: the order of repairs, certificate renewal, forecasts,
and the rest of that audit's last two rows. The run on separate machines omitted the cold start with four voters.

### Findings

16. **Repair is very slow on an uplink that customers saturate** (losses-slow, seed 9502). Writes filled three 500 KB/s uplinks
    to 98%. The job missed its 420 s timeout on all three builds, which is the limit that `docs/guarantees.md` states; archival
    kept moving at a few KB/s. A block with two replicas waited for six minutes while compaction copies finished, which led to
    the link claims. They did not end the wait: the last such block was repaired after 521 and 587 s without them and 456 s with
    them, one run each, and always after the lab had removed its shapers. Repair mostly got under 10 KB/s on two of those uplinks. **Open.**
17. **The lab reported up to 49.6 times a share of 0.004** (drops-pause, seed 9827). Lab runs of the earlier pass had been left
    running by mistake, and the load average reached 400. Two `set-share` commands took 2.9 s until the archiver had stored the
    share, one of them across a 1.2 s pause, and the lab counted its 2 s from the command's start. All eight drops held within 0.2 s of
    being stored. The logs do not show how the 2.9 s divide between starting the command and the metadata write.

### The changed test

c61d819 made the cap check allow 2 s from the start of `set-share`, or 1 s from its return if that is later. The recorded trace
of seed 9827 has 46 violations under the old rule and none under the new one, with the archiver's log times as the returns.
One new run of that seed, on idle cores, peaked at 0.894; its commands took 0.1 s, so both rules are equal there.

That check is **as strict only while the command returns within 1 s**. It no longer bounds the command itself, so it would
hide a `set-share` that is slow inside the archiver or its metadata write. It is stricter than a promise of 2 s from the command's
return. No check covers 2 s from the request's arrival, since the archiver applies a share only after it is stored.
The change was therefore reverted, and that run stands as failed. The documented 2 s now count from the command's return.

## Third audit

After 7784fd8 came a control reserve that follows the block length, early memtable flushes in the metadata, a faster
admission and many refactorings. A model that wrote none of the product listed the promises again, read the changes to the
cap's accounting and to the metadata log, and ran the earlier schedules and eight new ones. It found two ways to exceed the
cap (findings 14 and 15), and no loss and no wrong answer. It ended at 0f76882, where no run had a violation.

### New schedules

| Name | Aims at | Faults |
|---|---|---|
| held-flows | Many held flows under a small cap | Dictated stripes at a share of 0.6, which drops to 0.004-0.024 for 12 s; racks and the leader fail |
| drops, drops-aborts, drops-pause | The 2 s of `set-share` | Such a drop every 9 s: alone, just after the busiest nodes are killed, or followed by a 1 s pause of the leader |
| small-blocks | The largest control reserve | Blocks of 16 to 128 KiB; the share drops while leaders and racks fail |
| small-drops | Short flows, queued control messages | Blocks of 8 or 12 KiB; the uplink cap drops from 500 KB/s to 20 or 50 KB/s |
| jobs | A reserve that changes between jobs | Twelve jobs in a row alternate between blocks of 16-32 KiB and of 512 KiB; some are cancelled in flight, and the leader is killed |
| outages | Restarts of everything | Two or all of these are killed within 0.4 s: all racks, all voters, both archivers. Five disks are full and one is corrupt |

Two more runs are new or changed:

- **Nightly window and restore.** Eight clients write throughout. The leader and a voter are killed inside a window of 25 s,
  a backup is taken, and then every voter's disk is deleted and the backup restored.
- **Separate machines.** Six machines with four nodes each, five with a voter and two with a gateway and an archiver, each with
  one core, and one for the clients. They run two clusters, as before. In 300 s the power of every server is cut twice, once
  just after the share was lowered; that of all racks once; that of all voters twice; and that of two racks that were cut off
  first. One node returns empty. Once the voters return with one empty and one rolled-back disk, and once only four return
  for 34 s. There are two more partitions, two pauses and a share of 0.006. The packet record now survives a power loss.

### Runs

| Commit | Runs | Recorded | Result |
|---|---|---|---|
| a58f1df to 3ff9d42 | Eleven lab runs while the code still changed: seeds 9181, 9182, 9184-9189, 9192 and 9193, and 9181 again on idle cores | | Finding 14 |
| d6a7f10 | 22 lab runs, seeds 9201-9219, 9226, 9227 and 9181 | 287,665 requests, 157 faults; no failed read, 210 failed writes | Finding 15 in `small-drops`; the others peaked at 0.956 of the cap |
| d6a7f10 | `test_audit.py` seeds 9220-9223 with 6 rounds; metadata 9230; upgrades 9231 and from a stopped cluster; flushes 9240; restore 9241 | 58,490 operations in the first three; ten half-applied entries recovered | No violation |
| 0f76882 | 22 lab runs, seeds 9401-9419, 9424, 9181 and 9226: every schedule, and one from `generate` | 201,406 requests, 131 faults; no failed read, 3 failed writes | No violation; every job finished; peak 0.954 of the cap |
| 0f76882 | `test_audit.py` seeds 9420-9422 with 6 rounds | 23,244 operations, 29 with an unknown outcome | No violation |
| 0f76882 | Metadata, seed 9430 | 5,029 operations, 24 generations, 19 checkpoints | No violation; equal databases |
| 0f76882 | All voters fail just after a memtable flush starts, seed 9440 | 108 acknowledged overwrites, 4 power losses, 3 kills | Nothing lost; equal databases |
| 0f76882 | Upgrade from 0f84196 under load, seed 9431, and from a stopped cluster | 28,268 operations | No violation |
| 0f76882 | Nightly window and restore, seed 9441 | 2,748 writes acknowledged before the backup | One job, ended by its window; all those writes readable; no file deleted while deletes were frozen |
| 0f76882 | Separate machines, seed 9301: 7 power losses, 3 partitions, 2 pauses | Lab: 16,147 requests, 257 stripes; 790 reads and 32 writes failed. Audit: 19,187 operations, 467 stripes, 45 reports of `fsck` | No violation, no leaked file, a clean `fsck`; the job finished in its fourth epoch |

The zone test of Gibbons and Korach also accepts all 44 lab histories of the last two commits. The lab runs shared their
cores with each other, four or five at a time.

On separate machines the job had stripes in flight before each power loss, and every rack held both parities and kept replicas.
Each server appended to a file without `fsync` once a second and lost 52% to 80% of those lines, so unsynced writes were
really dropped. The highest 1 s windows of the twelve uplink directions were:

| Share | 0.006 | 0.04 | 0.15 | 0.8, after the faults |
|---|---|---|---|---|
| Peak / cap | 0.07 | 0.814 | 0.947 | 0.956 |

Those links were not shaped and had an MTU of 60,000. Node links were not measured there, since a rack's nodes shared a machine.

### Verdicts on 0f76882

| Promise | Source | Verdict |
|---|---|---|
| 1. Replicas are deleted only after a commit with four parities on distinct racks | design, guarantees | Held; the order of deletes is checked on one machine only |
| 2. A stripe is whole or invisible; reads return the exact bytes | design, guarantees | Held |
| 3. Any two nodes may be lost, voters included; an acknowledged write is synced | design, guarantees, s3 | Held, also under real power losses |
| 4. The cap, for any block length and between jobs | design, README, guarantees, scheduling | Held since finding 15 was fixed |
| 5. 14 pieces on 14 nodes, at most four in a rack | design, guarantees | Held |
| A lower share holds within 2 s plus any stall of the archiver, and outlives a restart | guarantees, archival | Held; finding 14 added the stall |
| Keys and listings are linearizable; a failed write takes effect at most once; conditions are atomic; a GET never mixes versions | guarantees, s3 | Held |
| Archival keeps the ETag; a server failure is a 503 | s3 | Held |
| A job outlives any failover and a restart of everything; a cancelled job keeps its stripes | archival | Held |
| One nightly job runs in a window and stops at its end, also after a failover | archival | Held; daylight saving was not tested |
| Two voters may be absent, empty or rolled back; four with data resume; replicas agree after a crash in a large entry or a flush | metadata | Held |
| A backup has every write acknowledged before it; deletes stay frozen after a restore | metadata, repair | Held |
| A full or corrupt disk costs only time; repair, compaction and drain keep the protection; `fsck` is safe under load | repair, scheduling | Held |
| Nothing leaks | guarantees | Held. `test_audit.py` lists only `pieces/`; the lab and the run on separate machines list `incoming/` too |
| The upgrade steps work, and data of 0.1.0 stays readable; only idle uploads expire | changelog, s3 | Held |
| HTTPS, certificate roles and renewal, unsupported requests, size limits, forecasts, `repair_share`, memory bounds, wall-clock jumps | s3, operations, archival, pacing | Not audited this time |
| Read p99 and the other speed goals | design, README | Not audited; see docs/performance.md |

### Findings

14. **A lower share took 2.5 s on a machine short of CPU** (`held-flows`, seed 9181, a58f1df). A node sent three frames of 35 KB at
    its old rate, 2.13 times its link's new cap. The load average was 130, and leases expired without a fault. On idle cores the
    same run followed each drop within 0.1 s, and 32 other drops took at most 0.5 s. The probable cause, from the code and the
    byte counts: a decrease that was not sent within 0.8 s then waited for the new, small control reserve. Since 3ff9d42 a
    queued message keeps the previous reserve. Nothing enforces the 2 s while the archiver stalls, which `docs/guarantees.md` now
    says. The starved run was not reproduced, so only a unit test shows that this change works.
15. **Resumed flows exceeded the cap by 47%** (`small-drops`, seed 9226, d6a7f10, no faults), 3 to 4 s after the cap fell to
    20 KB/s. The first guess was a late decrease again, but all flows had stopped within 0.2 s. A held flow kept its pacer's balance,
    so it wrote a whole frame at the instant it was resumed. The ledger holds the peak of the allowances, not their sum, which is
    right only if a flow starts without a burst; short flows that resumed and ended in turn added up. Fixed in 0f76882. Three
    runs of each version, side by side, peaked at 1.098, 1.125 and 1.052 without the fix, and 0.717, 0.738 and 0.718 with it.
    The two whole frames of finding 13 fit this cause too.

### The changed tests

Each was checked by removing the code that it protects, except the last, which was read beside the logs of its failure.

| Test | Change | Verdict |
|---|---|---|
| `StopsEarlyFeedsIfTheirDeliveriesStayHeld` | Three shares instead of one | As strict: it fails without `StopExpiredInputs`. When reviewed it rested on a single stopped attempt, and neither version reproduces the deadlock itself |
| `ReclaimsSurplusRatesOnNodeLinksThatBecomeScarce` | The mean of eleven batches under 0.045, instead of one under 0.05 | As strict: 0.0365, and 0.0588 without `ReclaimSurplusRates`. The old batch alone went from 0.035 to 0.090 with the new reserve, but the mean only from 0.0343 |
| `LowersRatesAgainBeforeADecreaseIsConfirmed` | Confirms the driver's earlier decreases first | As strict: it fails if attempts with a pending decrease are skipped |
| `crash_at_each_step` | Waits for one job's deletes before the next step | As strict: no assertion changed, and the last crash now hits its own job |

## Second audit

The first audit ended at 0f84196. After it came pins on the inputs of an attempt, the pipelined metadata writer
with parallel apply and prefetch, reads during a generation change, a new cold-start rule, reservations and early
dispatch, read notices, trimmed and split reads, per-role certificates and upload expiry. A model that wrote none of
the product read those changes and ran new schedules against them in two passes: on 6043890 to bad29cd while the
code still changed, and on df82029.

### Schedules

The lab schedules have 30 to 36 nodes, open-loop reads, writes and deletes, and 70 s of faults drawn from the seed.

| Name | Aims at | Faults |
|---|---|---|
| shares | The cap after `set-share` and a failover | The share drops from 0.5-0.7 to 0.04-0.2; a second later a leader or the four busiest nodes are killed, paused or cut off |
| shares-cut | Decreases that cannot be delivered | The four busiest nodes are paused or cut off just before the share drops |
| low-share | The control reserve, read notices | Shares of 0.02, 0.01 and 0.003 on racks of nine, with 500 reads a second |
| stalls | Handovers, catching up | Senders, racks and the leader stall for 0.2 to 2.4 s, every few seconds, under read bursts |
| notices | Read notices | A share of 0.03 to 0.1, node links as slow as the uplink; a rack and the leader fail |
| node-bound | Reservations on node links | The three busiest nodes fail every few seconds |
| split | Trimmed and split reads | Six of nine racks are slow; two nodes are corrupt and racks fail |
| deletes | Pins | 14 deletes and overwrites a second of 1,400 blocks; a wipe, a rollback, and leaders and racks fail |
| generations | Reads during a generation change | A voter restarts and two others are cut off while it rejoins; wipes, rollbacks and cold starts; 15 overwrites a second of a few keys |

The other runs use the clients of `test_audit.py`, twelve at a time, plus one that deletes 200 objects in one request,
which makes a log entry large enough for the dry run and the parallel apply. `fsck` runs throughout and must never
find a corrupt copy or contradictory records.

- **Metadata.** Two voters fail while a third rejoins; two are wiped; cold starts with five and with four; and the
  rollback schedule of the design with one voter absent. Blocks have 4 KiB and the log retains 1 MiB, so voters copy
  checkpoints while large entries are applied. At the end all six databases must be equal, key by key.
- **Upgrade.** A cluster written by 0f84196 is upgraded under load in the order of the changelog. Another is stopped in
  the middle of a job and started by the new binary; its old uploads must expire only if they are idle.
- **Separate machines.** Eight machines with four nodes each, five with a voter, two with a gateway and an archiver.
  Two clusters share them, one for the lab's clients and checker and one for the audit's. Power is cut, which drops
  unsynced writes, on racks, on all voters and on everything; between these come partitions, pauses and wipes.

### Runs

The local runs shared a busy machine. Failed runs were repeated only after a fix of the product, except that seeds
8242-8244 first hung on finding 11; two of them were repeated with the voters killed by process ID.

| Commit | Runs | Recorded | Result |
|---|---|---|---|
| 6043890 to 1795e0e | Ten lab runs, seeds 7103-7117 | Of one only the history was checked, because the lab's search did not end | Findings 7 and 8; no other violation |
| 6043890, bad29cd | `test_audit.py` seeds 7201-7203; metadata 7501; upgrades 7401, 7402 and from a stopped cluster | 60,876 operations | Finding 9 |
| bad29cd | The two failed lab runs again, and seeds 7121-7124 | Peak 0.955 of the cap | No violation |
| df82029 | 14 lab runs, seeds 8201-8214: each schedule, and three from `generate` | 296,212 requests, 144 faults, 3,190 stripes; peak 0.952 of the cap; no failed read | No violation; every job finished |
| df82029 | `test_audit.py` seeds 8220-8225 with 6 rounds | 52,689 operations, 49 with an unknown outcome | No violation |
| df82029 | Metadata, seed 8230 | 8,483 operations, 38 proposed generations, 34 checkpoints | No violation; equal databases |
| df82029 | Upgrade under load, seed 8231, and from a stopped cluster | 15,795 operations | No violation |
| df82029 | Separate machines, seeds 8101 and 8102: 18 power losses, 10 partitions, 6 pauses, two nodes and two voters wiped | Lab: 53,191 requests, 485 stripes, over 5,000 split reads. Audit: 44,424 operations, 1,248 stripes, 89 reports of `fsck` | No violation, no leaked file, a clean `fsck`; uplinks peaked at 0.957 of the cap |
| df82029 | All voters killed or without power while transactions of 800 blocks are applied, seeds 8240-8243 | 292 acknowledged overwrites, 8 power losses, 9 kills; three voters recovered a half-applied entry | Nothing lost; equal databases; findings 10 and 11 |

On separate machines 1,502 of the lab's reads and 108 of its writes failed, in a run where every server was down twice. The
cap was recorded in segments of 15 s, and a power loss ends its segment without a result. The share was raised after
the last fault so that the job would end in time.

Six more lab runs of the first pass were starved of CPU and say nothing about time: the metas that were measured waited for
a core 93% of the time. The first guess was a livelock of the writer election. The cause was the kernel's autogroups: `cluster up`
gives each process a session and so a full share, and a whole lab has one. The histories of the four that left one are
linearizable.

### Verdicts on df82029

| Promise | Source | Verdict |
|---|---|---|
| Promises 1, 2, 3 and 5 | design, guarantees | Held, also under real power losses |
| Promise 4, also after pauses, failovers and a lower share; read notices count | design, guarantees, pacing | Held since findings 7 and 8 were fixed |
| A lower share holds within 2 s, and an override outlives the leader | guarantees, archival | Finding 7, fixed |
| Keys and listings are linearizable; a failed write takes effect at most once; conditions are atomic; a GET never mixes versions | guarantees, s3 | Held |
| A delete does not restart an attempt, and pinned replicas are freed afterwards | changelog, repair | Held: stripes committed with deleted blocks, and the disks became empty |
| A job outlives any failover and a restart of everything | archival | Held, over six epochs |
| Two voters may be absent, empty or rolled back; four with data resume after 15 s | metadata | Held |
| A replica completes a large entry after a crash, and all replicas agree | metadata | Held |
| Lookups are linearizable while a voter rejoins | changelog, metadata | Held; their latency was not measured |
| A voter whose disk fails exits with the cause | metadata | Finding 10 |
| Trimmed, split and decoded reads return the exact bytes | s3 | Held |
| Repair, compaction and drain keep the protection; `fsck` is safe under load; nothing leaks | repair, guarantees | Held |
| The upgrade steps work, and data of 0.1.0 stays readable | changelog | Finding 9, fixed |
| Only idle uploads expire | s3 | Held |
| A node's certificate permits only its own requests | operations | Read, and every run used such certificates; refusals rest on `test_certificates.py` |
| HTTPS, restore and forced recovery, nightly windows, forecasts, size limits, `repair_share`, memory bounds, wall-clock jumps | s3, metadata, archival, pacing | Not audited this time |
| Read p99 and the other speed goals | design, README | Not audited; see docs/performance.md |

### Findings

7. **A lower share did not hold within 2 s.** Rate decreases waited for the control reserve of the new, small cap, and
   behind increases granted under the old one: 7.7 times the cap after a drop from 0.7 to 0.04. Fixed in bab80a6 and bad29cd.
8. **Read notices did not follow the share.** At a share of 0.003 they alone took 0.93 of a node link's cap. Fixed in afa821e.
9. **No stripe committed during an upgrade**, between the restart of the archivers and that of the metas, which rejected
   the new commit. The changelog now says to pause the job (35fcc45); the audit's upgrade does not pause it.
10. **A voter whose disk fails during a parallel apply aborts in a RocksDB assertion** instead of logging the cause. Probably
    one thread writes to the log file after another's write has failed, and Debian's build keeps assertions. The voter stops
    either way and recovers. A listener now logs the I/O error first: all five assertions of a repeated run followed their
    cause. `OnBackgroundError` was tried first and was never called (0 of 7).
11. **`cluster down` leaves a process running if its data disk has failed**, and reports success. It finds a process through
    a lock on that disk, so it still cannot stop it, but it now fails and names the process.

Two more were in the lab's checker. Its linearizability search did not end on keys with dozens of failed or concurrent
writes (86d0e86, be63080). And it took the final read as the outcome of a write that had timed out, although such a
write committed later and was then reported as a missing replica (be63080).

### The changed checks

The new search gives the verdict of the one in 0f84196 on 300,000 random histories, of which 190,398 are not
linearizable. A third method, the zone test of Gibbons and Korach, accepts every lab history of df82029 and rejects a
planted stale read. `unfinished-compaction` renames some orphans and is still a violation. The repeated final reads
join the history, so they cannot hide a lost write. The packet capture now counts UDP as well. No assertion that changed
in a test became weaker, apart from two on `block_versions`, which left with that field.

### Repeat on f15fae5

A model repeated part of the audit on f15fae5 with new seeds. It found no loss and no wrong answer, but **one run broke
the cap** (finding 13), so the verdict on promise 4 above does not hold at the smallest share. No run was repeated.

| Runs | Recorded | Result |
|---|---|---|
| Separate machines, seed 8301, 150 s of faults: 7 power losses, among them all racks, all voters twice and everything; 3 partitions; two voters wiped | Lab: 19,801 requests, 533 stripes; 295 reads and 9 writes failed. Audit: 10,146 operations | No violation, no leaked file, a clean `fsck`; uplinks peaked at 0.948 of the cap until the share was raised after the faults |
| Each of the nine lab schedules once, seeds 8311-8313, 8316-8318 and 8320-8322 | 262,327 requests, 88 faults, 2,138 stripes; 208 writes failed; 11 reads got 503 when four voters were killed and further voter faults followed | Finding 13 in `low-share`; the other eight had no violation and peaked at 0.950 |
| `test_audit.py` seeds 8330-8332 with 6 rounds | 17,439 operations, 24 with an unknown outcome | No violation |
| Metadata, seed 8340 | 5,938 operations, 38 generations, 25 checkpoints | No violation; equal databases |
| All voters lose power while large entries are applied, seed 8350 | 69 acknowledged overwrites, 4 power losses, no half-applied entry | Nothing lost; equal databases. All five RocksDB assertions followed their logged cause (finding 10) |
| Upgrade from 0f84196 with `archive pause`: under load (seed 8341) and without clients; also from a stopped cluster | 13,779 operations | No violation. Under load the paused job ended early because its blocks were deleted; without clients it stayed paused, resumed and finished with no failed attempt |
| `cluster down` with two running nodes on a failed disk | | It fails and stops every other process (finding 11); finding 12 |

12. **`cluster down` names only the first process whose lock is unreadable.** With two on one failed disk both keep running,
    and the second is named only when it is selected with `--only`. It now names all. The review of f15fae5 found nothing else.
13. **An uplink carried 1.095 of its cap at a share of 0.003** (`low-share`, seed 8318, no faults). The share had dropped from 0.3,
    which left 7,500 B/s of a 20 Mbit/s uplink. 3.8 s later, so after the 2 s that a lower share may take, one node sent
    6,254 bytes within 100 ms, apparently four full segments to two racks. Seven overlapping windows exceeded the cap, the
    worst by 716 bytes. The cause is not established; the guess is the one-frame allowances or retransmissions of flows
    admitted under the old share. Pacing did not change after df82029, where this schedule passed with another seed.
    The counters show 0.4 to 1.5 KB/s of small packets in seconds with no flow data, which fits the keep-alive probes of held
    flows, and 2.2 KB besides two whole frames in the worst window. The reserve for those was 15% of the cap, 1.1 KB/s, so the
    two frames fitted the budget. Flows now leave at least 4 KB/s (7784fd8), and the same run peaks at 0.839. The packets
    themselves were not captured. Probes and replies are still not paced, which `docs/guarantees.md` states.

After that fix, seven more lab runs on 7784fd8 (seeds 8401-8407: three `low-share`, `shares`, `shares-cut`, `notices` and
`stalls`; 185,497 requests) had no violation and peaked at 0.948. The finding was intermittent, so that is not proof. The
reserve does not grow with the number of held flows, and repair has none. Separate machines were not repeated.

Not covered: the 400 s fault plan, pauses and node wipes on separate machines, the lab's generated schedules, and whatever the
verdicts above list as not audited.

## First audit

Its findings are numbered 1 to 6. Of its open items, plain HTTP, the certificates' roles, the cold-start wait and the IPv6
mark have been fixed since.

The problem: every fault test so far was written by the author of the code that it tests. This audit was
done by a model that wrote none of the product. It read the delete, commit, reclaim, reconcile, compaction,
guard and gateway paths, and wrote a second client and checker, `tests/integration/test_audit.py`.

### Method

Six clients on two gateways send puts, conditional puts, multipart uploads, copies, deletes, reads, range
reads and paged listings to 192 keys, three of them hot. Objects have 0 to 82 blocks of 64 KiB. Nothing is
retried. Archival runs without a break, and reconcile, scrub, repair and compaction run every few seconds.

A round wipes, rolls back or corrupts two of 25 nodes at once, wipes or rolls back one or two voters, drains a
node, and twice kills or pauses up to six processes of each of two roles, all five voters included, for 0.1 to
5 s. That range straddles the node lease, the repair delay and the leadership lease. Checks:

- Each key's history is linearizable. A listing counts as a read of every key under its prefix, and a write
  without an answer may take effect once or never.
- Each body, also one that breaks off, equals the version that its ETag names.
- After each round the nodes are paused under load. Every block must then have three equal replicas, or a
  stripe of 14 files on 14 nodes, at most four in a rack, whose parity equals the audit's own encoding.
- At the end every key is read with two nodes and two voters down. Then all are deleted, and the disks must
  become empty.

The cap needs shaped links, so the lab checked it, with five new kinds of schedule on clusters of 30 to 42
nodes: the archiver leader stalled for about its lease; the metadata writer failing every few seconds; the
busiest nodes stalled for about their lease; all five voters killed, then a rack lost; and flapping racks.

#### The checker can fail

Planted histories, bodies and files are part of the test. In addition, one bug at a time was compiled into
the product:

| Bug | Reported as |
|---|---|
| The gateway skips the chunk checksums | `wrong bytes`, 19 times |
| Preconditions are ignored at the commit | `not linearizable`, 3 keys |
| Compaction retires a stripe with two replicas | `fewer than three equal replicas`, 12 blocks |
| A completed upload keeps its unlisted parts | The disks never became empty |
| Lookups skip the read barrier | 14 violations, from a stale part list to a history that is not linearizable |

### Runs

The last commit audited is b925627. All local runs were on a busy machine.

| Code | Runs | Recorded operations | Violations |
|---|---|---|---|
| While the findings were being fixed | Audit seeds 11-19 with 10 rounds, and 21, 23, 24, 26, 27, 29, 30 and 32 with 12 | 211,291, of which 179 writes had an unknown outcome; 3,226 stripes | 0 |
| 360dcd9, after the last fix | Seeds 4101-4103 with 10 rounds | 43,237 | 0 |
| 02964af | Seeds 4201-4203 with 4 rounds | 13,932 | 0 |
| The default test, before and after the fixes | Seed 1 with 3 rounds, twice | 5,574 | 0 |
| Before the scheduler's last tuning | Lab seeds 9101-9130 | Peak 0.951 of the cap; every job finished | 0 |
| 99cc7f5 | Lab seeds 9201, 9202, 9204, 9205, 9207, 9208 | Peak 0.950 of the cap; every job finished | 0 |
| 32 nodes on separate machines | The audit's client alone, for 200 s | 36,738, across four outages of 3 to 8 s | 0 |

One lab read failed (seed 9118): a hot block with `any-node` placement was unreadable while a rack was down,
which guarantees.md allows. The run on separate machines covered power losses, with unsynced writes dropped,
of all racks, of all voters and of everything. It began too late for the earlier losses of that exercise,
its bucket was never archived, and it checked the history but not the disks.

### Verdicts

"Held" means that no run above broke it.

| Promise | Source | Verdict |
|---|---|---|
| 1. Replicas are deleted only after a commit with four parities on distinct racks | design, guarantees | Held |
| 2. A stripe is whole or invisible; reads return the exact bytes | design, guarantees | Held |
| 3. Any two nodes may be lost, metadata voters included | design, guarantees | Held |
| 4. Archival stays under its share in every 1 s window | design, README | Held (lab) |
| 5. 14 pieces on 14 nodes, at most four in a rack | design, guarantees | Held |
| Operations on a key and listings are linearizable, across gateways | guarantees, s3 | Held |
| A failed write takes effect at most once; a refused one never | guarantees, s3 | Held |
| Conditional writes are atomic; a GET never mixes versions | s3 | Held |
| Archival keeps the ETag; a server failure is a 503 | s3 | Held |
| An unsupported request gets 501 and changes nothing | s3 | Finding 4, fixed |
| Corrupt, truncated, absent, wiped and rolled-back copies are repaired | repair | Held |
| Compaction and drain keep the protection; `fsck` is safe under load | repair | Held |
| Nothing leaks | guarantees | Held, with two delays that the page now states |
| A job outlives a failover of any role | archival | Held (lab) |
| A deposed leader returns as a standby; `cluster up` starts only what is not running | archival, operations | Finding 5, fixed |
| A voter with an old or empty disk catches up first; two may be damaged | metadata | Held |
| A corrupt voter gives no wrong answer | guarantees | Held for flipped bytes in the log, a table, `MANIFEST` and `MEMBER`; the last two need an operator |
| Restore and forced recovery resume from the best copy, with deletes frozen | metadata | Findings 1 and 3, fixed |
| Internal ports need a cluster certificate; the status page needs its password | operations | Held on all nine TLS ports |
| A presigned URL cannot be turned into a copy | s3 | Held |
| Secrets and data are readable by their owner only | configuration, operations | Findings 2 and 6, fixed |
| An acknowledged write was synced on three nodes and three voters | guarantees, s3 | Held under real power losses |
| Nightly windows, `set-share` within 2 s, size limits, forecasts | archival, s3 | Not audited; their own tests only |
| Read p99 within 1.2x, and the other speed goals | design | Not audited; see docs/performance.md |

### Findings

All are in recovery procedures and at the edges. The recorded histories showed no wrong answer and no loss.

1. **A forced recovery could start an empty cluster.** If the restored voter was not up yet, four empty ones
   resumed from index 0. The restored voter then replaced its database with theirs, keeping its own in
   `diverged/`. It is now refused unless a reachable voter has a log.
2. **A backup was readable by every user** (mode 755), with all object names. It is now 700.
3. **Nodes added after a backup could not start after a restore.** They get new IDs in order of arrival, but
   kept the old ID on disk and were refused once another node had it. They now store the new one.
4. **A PUT with `Content-Range` replaced the whole object with the fragment**, and returned 200. Now 501.
5. **A deposed archiver released its process lock while it restarted.** `cluster up` then started a second
   one and failed. An audit run hit this by chance. The lock now survives the `exec`.
6. **The documented key rotation revoked nothing.** Deploying leaves running processes alone, and they kept
   trusting the old CA. The procedure now restarts them and replaces the S3 keys too.

Findings 1 to 5 have a test each.

#### Open

- S3 is plain HTTP by default, so an eavesdropper sees data and can replay a request for 15 minutes. A default
  certificate would make every client fail until it is given the CA.
- Every cluster certificate has full access, and peers check the CA but not the name. One compromised node can
  delete everything. That is outside the stated fault model; the fix is a role in the certificate.
- A cold start waits only 2 s for the fifth voter, so a slow boot counts as an absent voter. With two damaged
  disks at the same time, that is three faults and can lose the latest writes. A longer wait would lengthen
  every cold start that has a dead voter.
- Rolling back three or more voters is not detected, and newer files are then deleted as garbage. The manual
  now warns of it. Nodes could detect it by storing the highest log position that they have seen.
- A checkpoint comes only from the writer. If one of its tables is corrupt and unread, an empty voter rejects
  every copy until the writer changes. Found by reading; not reproduced.
- `IP_TOS` does not mark IPv6 packets. Nothing depends on the mark.

### Assumptions about other software

The RocksDB write and recovery options and the ISA-L calls were compared with the installed headers. The rest rests
on runs and on the auditor's knowledge of the interfaces: the etcd, kernel and S3 documents were not opened.

| Assumption | Result |
|---|---|
| etcd 3.4.23: ranges are linearizable by default, and an absent key has `mod_revision` 0 | Used correctly. `--unsafe-no-fsync` is safe only because a directory is never reused, and `Membership::Start` removes it. |
| etcd listens on 0.0.0.0 when the host is a name | Both ports refuse a client without a certificate |
| RocksDB 7.8.3: a synced write syncs the earlier ones; point-in-time recovery keeps a prefix | A flipped log byte acted as an old disk. A read error stops the process and never looks like an absent key. |
| `VerifyChecksum` covers tables only | Enough: a checkpoint flushes first, and its position is checked too |
| ISA-L 2.30: the Cauchy coefficient is 1 / (i XOR j), and `ec_encode_data_update` takes any length | Equal to the audit's encoder on every stripe, with lengths from 1 byte |
| File sync, rename, directory sync, then the reply | In that order; start-up syncs the directory again. `SYNC_FILE_RANGE_WRITE` alone does not consume a write error. |
| `TCP_USER_TIMEOUT` bounds a paused sender's retransmissions | The cap held with nodes stalled around their lease |
| Keys with spaces, line breaks, control bytes, `//` and `..` survive listing, copy and XML deletion | 20 such keys; each delete removed exactly its key |

### Wrong guesses

These looked like races and are closed: a node wiped between its sync and the commit (incarnations); reconcile
calling a new parity unknown (reservations); a slice decoded with the piece index of an earlier stripe after
compaction (block and stripe are replaced together); and a hedged commit applied twice (recorded results).

### Repeat on b925627

Seeds 5301-5304, with 3 rounds each, recorded 4,638, 3,324, 3,402 and 7,189 operations on b925627 (18,553 in all,
14 with an unknown outcome) and found no violation. A review of fd0c3f6 found no way to lose data or give a wrong
answer, but one stall: `ENOTDIR` from creating a piece file became `FailedPrecondition`, which the
archiver reads as an interruption, so it neither avoids the node nor counts the failure. With `incoming` replaced
by a regular file on five nodes, a job of ten stripes was still retrying its last one after 75 s and 105 aborted
attempts.
Such errors now count as a fault of the node, and that case is a test. The audit was not repeated after this fix.

## What checks each promise

"Lab" names a check of `stripeline-lab`. Files named `test_*.py` are in `tests/integration`.

1. Checked by lab `early-delete` after every unlink; `test_archive_crash_*.py`, which crash each role at each step; `test_archive_failover.py`; `StripeCommitTest`; and `models/commit.pml`.
2. Checked by lab `wrong-bytes`, `unreadable`, `linearizability`, `stored-bytes` and `parity`, which uses an independent encoder; `ReedSolomonTest`, for all 1,001 sets of ten;
   `PlanExecutionTest`, for wrong folds; `test_archive_bad_disks.py` and `test_s3_faults.py`; and, for races with deletes, `test_compaction*.py`, `PinTest` and `CompactionTest`.
3. Checked by lab `two-loss-survival` after every unlink, `missing-replica` and `missing-piece`; `test_repair.py`; `test_metadata_{guard,log,power_loss}.py` and `models/guard.pml`;
   and `test_put_during_restart.py`. In the simulation, every published copy is synced and exact, no copy in use is deleted, and no restore or rollback deletes the last file of an acknowledged write.
4. Checked by lab `cap`, on packets as they leave each shaper, in windows that start every 100 ms; `tests/lab/test_lab_run.py`; `FlowPacerRateTest`, `LinkLedgerTest` and `ControlPacerTest`; and for leases
   `LeaseIssuerTest`, `GrantHolderTest` and `TaskServiceTest`. In the simulation, two leaders' flows never overlap, and a silent node's capacity is not reused before its lease and retransmissions end.
5. Checked by lab `placement`; `PlanValidatorTest` and `StripeCommitTest`, when planned and committed; and `test_archive_topologies.py`.

`test_audit.py` shares no code with the lab. Six clients on two gateways record every kind of request while archival, compaction, repair and drain run and every role is killed, paused,
wiped, rolled back or corrupted. It checks promises 1, 2, 3 and 5, and that deleting everything empties the disks. `AUDIT_SEED` and `AUDIT_ROUND_COUNT` select other schedules.

The lab's checker (`tests/lab`), the simulation, the Spin models and `fsck` (`FsckRecordsTest`) must each catch planted bugs, and the lab's packet counts must equal the kernel's to the byte.

The lab observes unlinks, not `fsync` or the instant of a commit; the simulation and the power-loss tests cover those. A file that an injected fault destroyed counts as one of the two permitted
losses, and is reported in `unrepaired_files` if it is still in use at the end.

`test_audit.py` checks all but the cap independently of the lab, while every role fails;
`AUDIT_SEED` and `AUDIT_ROUND_COUNT` select other schedules.

[`stripeline-lab`](../docs/lab.md) sees only clients, disks and packets, and names these checks in a report's `promise_violations`.
The tests are in `tests/integration`.

| Promise | Lab checks | Main tests |
|---|---|---|
| 1 | `early-delete`, after every unlink | `test_archive_crash_*.py`, `models/commit.pml` |
| 2 | `wrong-bytes`, `unreadable`, `linearizability`, `stored-bytes`, `parity` | `test_archive_bad_disks.py`, `test_s3_faults.py` |
| 3 | `two-loss-survival`, after every unlink; `missing-replica`, `missing-piece` | `test_repair.py`, `test_metadata_*.py`, `models/guard.pml` |
| 4 | `cap`, in windows that start every 100 ms | `tests/lab/test_lab_run.py` |
| 5 | `placement` | `test_archive_topologies.py` |
| No leaks; no process exits by itself | `orphan`, `unfinished-compaction`; `crash` | `test_audit.py` |
