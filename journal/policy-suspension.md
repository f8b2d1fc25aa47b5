# Revoked keys and lowered shares after a recovery

**Problem.** A restore returns to a state in which a revoked key is valid and a lowered share is high. Version 0.2.1 had the nodes store
each such change, and S3 waited until half of them had returned their records. That protocol had over a dozen bug notes and four expected failures: with
only drained or replaced nodes running, a revoked key worked again, and a restart between `drain` and `drain --cancel` kept S3 down.

The cause is general. A quorum needs a known set of members, and the set is stored in the metadata that has just been lost. Each fix guessed
at the lost membership from another source (the configuration, a flag on each disk, a recovery number), and each guess had a counterexample.

## Options

| Option | Result |
|---|---|
| More cases in the quorum | Cannot be complete: nodes that were down throughout their drain look current, and so does a restored configuration |
| Resume by itself if all nodes agree | The same counterexample, and one dead node of 2,400 stops S3 |
| A ledger of revocations beside the administrator's configuration | Fails open when a second administrator revokes a key |
| Confirm each key | Safe, but shares need one confirmation anyway, and `key revoke` already acts on single keys |
| **Suspend everything until one command** | Chosen (6540b91). The product lost 868 lines and gained 183; the tests lost 900 and gained 303. |

These were compared by reasoning; only the last was built. Its cost is one more step in a restore, and an outage of S3 after a detected rollback until an operator acts.
That needs three rolled-back voters, which already needed an operator for `fsck`.

## Details that mattered

- **Late witnesses.** Each lost branch begins a recovery of its own, whenever a node first shows its mark. The first design would have
  suspended S3 again when a node returned days after the restore. Marks now carry their time, and a confirmation covers the losses before it. A mark's time is
  never below its state's confirmation, so a clock that goes back cannot hide a later loss. The time is not signed, because a writer of 0.2.1 must verify the signature.
- **The initial key** is in `credentials.toml`, and valid unless a record revokes it. So the suspension is an error of `ListAccessKeys`, not a flag of each record. Gateways of 0.2.1 fail closed too.
- **Open writes** are checked again at their commit, and refused during the suspension.
- **A gateway probed its health with `ListAccessKeys`,** so it did not start during a suspension, and could not name the cause. It now uses another query.
- **An empty replacement cluster** has no recovery, and would accept the initial key. It still serves no S3 until it has a bucket or half of the configured nodes, and nodes with data refuse it.
- **An undetected rollback** revives a key until the first process with a later mark reaches the writer. So it did in 0.2.1. The first version was weaker in one case: if every node also lost its
  mark, which is not synced, nothing brought the revocation back. Three fixes were compared, and the last was built:
  - Suspend after every cold start of the voters. Each power loss would then need an operator.
  - Sync every mark. That costs each node a disk access a second, and `key revoke` would still return first.
  - **`key revoke` asks up to 32 nodes to fetch and sync a mark.** It adds no state and no field, and costs nothing otherwise. `test_every_node_loses_power` cuts the power of the nodes' file system.
    `archive set-share` does not wait for nodes, since it is used when links are in trouble.
