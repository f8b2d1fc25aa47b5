# The damage table

## Problem

With 2,400 stub nodes and a dead rack of 290,000 pieces, 0.2.1 printed `Redundancy full`. After one more node failed, blocks with a single replica waited
277 s, and `status` showed the unreadable stripes after 343 s. For a real rack of 10 million pieces, that projects to 3 to 6 hours.

Two loops, one for repair and one for `status`, each listed the copies of every dead node, one node and one page at a time. For each piece they read its
block twice, its stripe and the other 13 blocks. Then they slept four times as long, and no failure woke them. The queue kept 200,000 groups and dropped the rest.

## Options

| Option | Reads for a lost piece | Why not |
|---|---|---|
| Mark a dead node's copies in the metadata, as a stored damage index | 1, and 3 writes | A rack's reboot is 10 million replicated updates, and as many to undo |
| The replicas compute each stripe's margin and return the worst | 16 | Every delay that passes and every node that returns needs the scan again, and a stripe is counted once for each lost piece |
| Keep all 14 holders of each affected stripe in the leader | 16 | A second failure still needs its own scan, for the stripes that were whole |
| **Join the scans of single nodes in the leader** | **1** | Chosen |
| The same, with the stripe's ID in the copy index | Sequential | Ten more writes for each stripe, a gate against older writers, and no gain for stored data. It is the next step if first scans must be faster. |

Only the chosen one was built. A stripe's margin is four less its unavailable pieces, and each of those is in the scan of some unavailable node. So the intact pieces are never read.

## Design

- `ScanPlacements` returns a node's blocks in columns: the stripe's ID, the piece and its copies. Fifteen pages are in flight over all replicas. A node's key range is
  halved until it has them all, so a node with few copies costs one request. The latest failure goes first.
- The table keeps only the blocks that are not intact. An assessment is a pure function of an entry and one snapshot of the nodes. When a delay passes or a node returns,
  a pass over the table in memory reassesses its entries. No metadata is read.
- The queue is a set of the due entries by margin, so nothing is dropped. At 32 million entries, first scans wait and `status` says so.
- Repair looks a group up before each step and writes the result back, so its own work needs no scan. A slow round over the affected nodes, 20,000 copies a second,
  notices deletes and late commits, and expires what it did not meet. Until then the counts are too high, never too low, but for a commit that lands after a first scan.
- `status` asks for a fresh view and a pass over the damaged blocks, and waits for all first scans. Otherwise it names what is missing, and never says `full`.
- Each metadata group has its own table and scanner. The turns of a group that does not answer take no slots from the others.

Rejected on paper: a list of entries for each node, instead of the pass over the table. Repair's lookups add entries that no scan has listed, and those would leak.

## Results

`benchmarks/rack_loss.py second-failure` at 783aaca0: five real metas and a real archiver with 2,400 **stub** nodes, `repair_delay` 1 s. The lost node holds as many pieces as one of the
lost rack's. Times count from the kill, so they include 2 to 3 s of detection. Three runs on 16 cores, with other benchmarks on the other 16 and the tables in the page cache.

| Pieces on the dead rack | 1 million | 10 million | 0.2.1, 290,000, one earlier run |
|---|---|---|---|
| The rack's count is complete | 4.5 to 5.6 s | 63 to 103 s | 69 s |
| Second failure, until `status` is complete | 3.3 to 5.1 s | 4.9 to 5.2 s | 343 s |
| Until the first repair without margin has finished | 1.6 to 4.9 s | 1.7 to 2.5 s | 277 s |
| Polls that showed nodes down and no backlog | 0 | 0 | Seen |
| Peak memory of the archiver | 435 MiB | 999 MiB | |

A first repair before the detection is of a stripe that already had a slot; a refused connection ends the node's session within a second. It says little about the scan.

**The miss.** If the node fails one second after the rack, the first such repair takes 6.3 s, but the count is complete only with the rack's, after 41 s (one run, 32 cores). Until then `status` says
`maybe more`. The first scan grows faster than the loss: 47 million block records exceed a replica's 1 GiB cache, and a profile of the replicas is half RocksDB's lookups and an eighth zstd. The two later runs
reused a store that repair had written to, and were the slower ones. From disk, at 190 us a read, a node's scan projects to 3 s and a rack's to 130 s, divided by the number of metadata groups.

## Wrong guesses

- I took the lease for the sign of death. A stalled node keeps its session for 8 s, so `status` was right after 4 s and no plan changed until then.
  Repair now avoids a stalled node once its heartbeats have ended: the first urgent repair finished after 3.2 s instead of 10.5 s (single runs on a busy machine).
- A node that the rounds had found empty was rescanned ever more rarely. A restore, or a drain that resumes, brings copies back without any change of its disks. Both now reset that.
- The nodes of a rack pass their delay up to a second apart, so the first decodes would rebuild one of three lost pieces. A decode now takes all pieces that are down in that rack.
- With several metadata groups, a node counted as whole once it had reconciled with the root, and a tester saw `full` while another group listed files that it had lost.
  Such a node now makes the count incomplete. Their repair still waits for that reconcile.
- With all 2,048 slots taken by repairs that wait for links, a second failure got slots only as fast as those finished. A turn that has waited now gives way to a more urgent one.

## Limits

A new damaged copy waits for the pass over all damaged blocks, at 50,000 a second: after a rack was wiped, minutes. An archiver of this version cannot repair until the metas are upgraded,
which is the documented order.
