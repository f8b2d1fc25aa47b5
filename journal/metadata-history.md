# Noticing that the metadata has gone back in time

## Problem

After all voters returned to snapshots, 876 of 1,050 files were deleted as garbage within 20 s. No voter can notice that
by itself: its disk is consistent. The evidence has to come from outside.

## What to remember

| Option | Finding |
|---|---|
| The log index | The restored log passes it again, an entry a second even when idle. A node that is down that long sees nothing. |
| Generation and index | The restored voters start a *higher* generation, so they look newer. With a table of where each generation ended it works, unless numbers repeat, as they do after a clock ran ahead. A released writer would not extend the table, which would look like a loss. |
| The entry's hash | It cannot be checked once the log is trimmed. |
| **A random branch ID per generation, and a table of branch ends** | Chosen. One small record per generation. A released writer merely continues the branch. |

The mark travels in the envelope of every request to the writer, not in the heartbeat. That costs about 60 bytes each way
and one comparison, and gives more: a gateway witnesses the very write that it acknowledged, and no transaction of a client
with evidence runs before the freeze. Queries carry nothing, except a process's first.

A freeze happens once per lost branch. The first design froze on every lost mark. A refused request returns no new mark, so
one node in a restart loop would have renewed the freeze forever.

Nodes do not sync the file. A sync per heartbeat is at least two seeks a second on a disk that serves reads, and a
mark that is older by one writeback interval still exposes any snapshot that is older than that. This cost was estimated,
not measured.

## The guard's two three-fault cases

With two rolled-back disks and one absent voter, the acknowledged writes still exist, so a freeze is too little. Clients try
every member while there is no writer, so each voter learns whether its log lacks a mark, and the four then keep waiting.
With all five voters present there is nobody to wait for; they resume and freeze. The Spin model does not include the veto,
which only removes behaviour from it. `require_all_voters` stays for voters that start while no client runs.

## Quarantine

| Option | Finding |
|---|---|
| Move the file to another directory | Adoption, `fsck` and the space accounting would all need a second path. |
| The node delays its report | A restart resets the delay, and `fsck` reports through `meta` anyway. |
| A tombstone with a delay | The file would be in the copy index, so it would no longer be offered for adoption. |
| **A table in `meta`, beside the index** | Chosen. Nodes do not change, so it also protects released ones. |

One source of unknown files is routine: the parities of an attempt that was aborted before its copies were bound, as after
a failover. Holding those for days would waste space, so the abort records their IDs in the same table and they are
deleted at once. The files that an old node disk brings back cannot be told from forgotten ones, and wait.

The test of the quarantine failed in five of six runs: six files stayed after its end. They were not unknown. The gateway
opens writes ahead of time, the snapshot listed two of them, and later uploads used them, so after the rollback their files
waited for the write timeout. That was [a bug](bugs/k10-rollback-skips-quarantine.md), and the test has both cases again.

## A disk that was replaced after the backup

The restored record listed the old disk beside the new one, at one path. Verifying its copies failed, which made the whole
node unchecked, so `fsck` adopted none of its files either. Any dead disk had that effect. `fsck` now checks a node's other
disks, and `meta` retires a missing disk whose path holds an unknown disk of this cluster. If that inference is wrong,
because mounts were swapped as well, nothing is deleted and `disk add` brings the disk back.

A disk that restored metadata lacks retires no other disk if the node has started without it since. Unless deletes are frozen, it is refused until `disk add` or `disk replace` names its path.

The rules of a disk's drain are these. A drain waits for every metadata group, for the disk's deletes and for writes in progress, but not for quarantined files, which no block lists.
A disk is `drained` only while no block has a copy on it. If a block adopts one of its files after a restore, it is
`draining` again, and `disk remove` refuses a serving disk until `fsck` has unfrozen deletes.

## The marks in use

Each voter restart starts a randomly named *branch* of its group's log. Every answer of the writer carries a *mark*: the branch and
index of the latest acknowledged entry. Requests carry their sender's latest mark. If the log lacks it, the writer
logs an error and begins a recovery, once for each lost branch. A mark from before the last `metadata confirm`
freezes deletes but suspends nothing.

The root stores the other groups' marks, and each node writes the root's, unsynced, to its file `history`. `key revoke` waits until up to 32 nodes have synced theirs, and warns if none has. A
rollback goes unnoticed only while no process that saw a later entry runs and remembers it. Until then lost revocations
do not hold, so after returning voters to snapshots, follow step 4 before starting gateways. The deletion rule protects files regardless.
