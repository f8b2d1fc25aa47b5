# Stripes that were committed after a backup

## Problem

Back up, archive, lose two of 24 nodes, restore: 90 of 1,000 objects were unreadable, and `--force-unfreeze` released the
parities that could have decoded them. The restored records list three replicas, of which one is left, and a parity file
said nothing about its stripe.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Finding |
|---|---|
| Keep the spare replicas until the next backup | Archival would free nothing without backups, and older backups stay exposed. |
| Find the ten blocks from the parity's fingerprint | A search over subsets of all blocks. |
| A manifest in each parity file, from which `meta` recreates the stripe | No new replicas and no operator. But a stripe may hold blocks that the backup does not know, knows as shorter open blocks, or has in another stripe, and aborted attempts leave parities too. Each needs new rules in the state machine. |
| **That manifest, and `fsck` decodes the lost blocks into files** | Chosen. The existing adoption handles all those kinds of block, and `meta` is unchanged. |

The cost: a lost block is unreadable until `fsck` has run, ten times its length passes through that machine, and the
blocks of later stripes take three replicas until they are archived again.

## Details

- The manifest follows the block's bytes, since a file may already be longer than its block. It costs about 320 bytes per
  parity, on disk and in the task. Repair writes it too; otherwise a drain after the backup would remove manifests.
- The manifest does not name a shortened block's origin, which the archiver does not keep in memory. `fsck` decodes the
  block's trailer instead.
- The quarantine alone is too weak: once deletes resume, deleting one known object removes a piece of its neighbours' stripe.
  So `--force-unfreeze` waits for repair.
- The first version rebuilt nothing. A new writer presumes every node alive for some seconds, so the replicas on the dead
  nodes counted as readable. `fsck` now waits for that to end.

## Parities of version 0.1.0

They have no manifest, and the manual at first only asked for a new backup. A backup from before that version's last job still lost objects
with two nodes. Only the last option was built.

| Option | Finding |
|---|---|
| Solve for the ten blocks from the parity's bytes | Needs no migration, but is a linear system with one unknown per block of the cluster. |
| Have repair move each old parity, which writes a manifest | No new format, but 40% of the archived bytes cross the network. |
| Append to the file | Version 1 ends with its footer, so a power loss during the append corrupts the parity. |
| An extended attribute | Atomic and deleted with the file, but `cp` and `rsync` drop it by default. |
| **A file in `manifests/`** | Chosen. One small synced file per parity. |

A node reports the lack when it verifies a copy, so the scrub and `fsck` migrate without a stored position, and rewrite a damaged manifest file.
Metadata that is lost before either has run takes the stripes with it, as in 0.1.0; the upgrade's first step, a backup, covers that time.
With the reading of these files disabled, the test on a fixture of 683996b rebuilds no block.

**A wrong guess:** that only files of version 1 lack a manifest. During a rolling upgrade the old archiver writes files of version 2 without one, and the
audit then lost 44 of 400 objects (finding 34). A node now reads the manifest of every parity that it verifies, which also covers a damaged one. That run
then read all 400.

## Disks added since the backup

Only the metadata knew the path of a disk from `disk add`, so a restore forgot it (audit finding 35), and a running node did not offer an open disk again (37).

| Option | Finding |
|---|---|
| Require the path in the configuration | The node reads that file only at its start. |
| Document `disk add` as a step of the restore | Nothing would name the forgotten paths. |
| Each disk lists its node's unconfigured disks, and the node searches for them | Built first. A disk that was unmounted during the restore went unreported, and the freeze could end without it (finding 39). |
| **Each disk lists all disks of its node, and `meta` records the unknown ones** | Chosen. The rules for an absent disk then apply unchanged. |

That design at first trusted any list. A disk that was reused on another node with its old list gave that node the first one's disks, and on a shared host it
deleted their files (finding 41). A list now counts only if it has the ID of the disk that holds it. During a freeze, a node without blocks accepted any disk of the
cluster, because nodes added since the backup get new IDs. That now excludes a disk that its owner's record has (finding 42).

A disk that the backup has as removed is still refused, since a replaced machine's disks look the same. Its files are not deleted, and `disk add` accepts it.

## Confirming a shortened file

A file that compaction wrote since the backup is kept until `fsck` lets it replace an unreadable block:

| The file is confirmed by | It replaces the block |
|---|---|
| An identical file on another node | Always |
| The parity manifests on two nodes | Unless a checked disk has a listed copy of the block, or of ten pieces of its stripe, even a corrupt one |
| Nothing | As above, counting unlisted files too, if also every node is checked or has had `drain --no-wait`, and no other such file differs. Otherwise it is an `unconfirmed_file`. |
