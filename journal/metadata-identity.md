# Which cluster a metadata directory belongs to

## Problem

The guard picks the log with the highest generation, and generation numbers follow the wall clock. A directory of a
younger cluster therefore outranked four intact ones: an 11-entry log replaced them and 200 of 200 objects returned 404.
TLS did not help, because the process had the right certificate and only its disk was foreign.

## Options

| Option | Why not |
|---|---|
| Store the CA's fingerprint in the directory | Replacing an expired CA would lock out all five voters. |
| An ID that `init` writes into the configuration | Released directories have none, so each would be stamped on first use, a foreign one too. |
| A new key, written by each cluster's first entry | An entry that only two voters sync would make them non-pristine, and a new cluster could never start. It is also a second ID beside the nodes'. |
| **The existing `ClusterRecord.cluster_id`** | Chosen. Released databases and backups already hold it. The writer now creates it with the first transaction, not with the first node. |

Two checks use it, because each misses a case. The marker beside the configuration refuses a directory before anything in
it is touched, even if all five are foreign, but a replacement machine has no marker. The majority of the voters covers
that machine. A replica stores the ID only once it is committed, so a foreign directory never writes its ID into a marker.

The etcd cluster token does not include the ID. It would break generations that mix releases, and etcd's directory is never
read back.

## What remains

- A released directory has no member name, so the first replica that commits on it claims it. Another member's copy is no
  worse than a rolled-back disk.
- Released voters report no ID, so the majority check works once three are upgraded.
- A restore onto a machine without a marker has nothing to compare with. It prints the ID, and the nodes refuse it.

## The checks in use

A directory or backup must have the ID in `joined/NAME`, a replica the ID of three voters, and a message the receiver's; a sender's name is that of its certificate. Without a majority for one ID, not even a forced
generation starts. On new machines, the nodes refuse another cluster's metadata. Each group has an ID of its own, and the root refuses a group whose ID has changed.
