# Growth while serving: clients and operators

[metadata-groups.md](metadata-groups.md) has the protocol of a move. This is what every other process must do about it.

## Learning of a group

**Problem.** Each process took the groups from its configuration file and sized its queues by them. Restarting 10,000 nodes to add five voters is not growth while serving.

| Option | Why not, or why |
|---|---|
| Read the file again on a signal | It must reach every machine first, and one that missed it fails later |
| A group announces its members when it first syncs | A group that was started by mistake would be waited for by every job and `fsck`, for good |
| **`metadata rebalance` publishes a directory in the root** | One explicit step. Its count is in each heartbeat and cluster view, so nobody polls for it. |

Nodes and gateways add their queues in place. An archiver keeps state for each group in its jobs, repairs and reclaim, and already restarts itself after a recovery, so it does the
same here; the next leader began 4.3 s later. A command whose file lacks a group is refused by the root, and runs again with the directory. Silently checking or backing up fewer groups would be worse than either.

I first let running processes keep sending the count of their file. A root that is restored to before the directory would then have refused every heartbeat, and every node would have exited. They now send the count that they know.

## Following a slot

`OBJECT_MOVED` is a transaction's recorded result, so a late duplicate gets it again, and requests need no tenure. The client then reads the slot map of the group that said so, and of each next one, **until a group claims the slot itself**.
Repeating the request instead would log a refusal for each poll, and append a packed object's bytes again each time. One map teaches a gateway all slots of a move, and concurrent requests share it. A group that is down cannot redirect,
so a gateway reloads the root's map when it finds one down.

A write with dedicated blocks leaves them in the old group, and commits its name in the new one. If any step of that fails, the PUT gets 503 and is not repeated: aborting the new write releases the blocks, at some later time,
so a second commit of the same blocks could lose them.

A listing counts only if its answers cover each slot once. Even a client that knows one group checks that.

## The second lookup

A moved name's block record stays in the old group. Without a cache, that group would still answer one lookup for each GET of an old object, and a split would gain GETs nothing.

| Option | Why not, or why |
|---|---|
| Move a copy of the location with the name | Archival and repair would have to update every group that has a name in the block |
| The name's group caches it | Five caches for each group and a second hop under load, but far better hit rates than 60 gateways have. To try if the old group binds. |
| **Each gateway caches 131,072 records for a minute, and batches its misses** | A stale location already only fails a read, which looks it up again |

A record is used only if it holds the extent, since an open block grows. An absent copy evicts it instead of being reported. HEAD and listings always ask, so their storage class is exact.
The cache covers 8 TiB of full blocks. Uniform reads of a larger old data set all miss it: the old group keeps that load until the objects are overwritten.

## Backups and restores

| Hazard | Rule |
|---|---|
| The source is backed up after a handover and the destination before it, so neither has the names | The backup compares each group's slots before and after, and removes itself |
| A root from before a move serves its stale names, and a delete releases the other group's bytes | `metadata confirm` waits until each group has claimed its slots |
| A restored group has forgotten blocks that moved names use | `fsck` checks all names, also with `--changes`, and keeps the freeze |
| A destination from before a move lacks names that nobody else has | The freeze cannot end until the source is restored too, or `adopt-slots` gives them up |
| A restored group has forgotten releases, so blocks without files have no object to delete | `fsck` releases an unreadable block that no object uses. Readable ones stay as garbage. |

Not built: making block records from the files for the third case. Those objects were written by the restored group after its backup, and are lost like its other later writes.

## Dead holders while the root is down

A group without the root takes every holder for alive, so a long PUT returned 200 with all three holders of a block dead. A gateway whose view is over a second old, or shows no live holder, now reads one byte
of each block before it commits. Writes of the root's keys, and writes shorter than a second, pay nothing.

## An intent whose destination is down stays open

The [idea](operations-across-groups.md#copies-and-bucket-deletion-one-kind-of-conflict) was that the destination accepts a copy only for some seconds. But it checks that when it executes the commit, and the entry becomes visible only
when its log has it. A group that freezes between the two is just the case to be fixed: the source is overwritten, the group wakes, a read sees the old destination, and then the copy of the old source appears. Deciding at the source
only moves the wait to the other key. This is the blocking of two-phase commit, and the choice is between a 503 for one key and a copy that is not atomic. I kept the 503.
