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
- Parities that version 0.1.0 wrote have no manifest, so a backup must be newer than the last job of that version.
