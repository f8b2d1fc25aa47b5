# Metadata groups: the protocol

Status: a fixed number of groups is [built](#a-fixed-number-of-groups). [Moving slots](moving-slots.md) is built too, by a simpler design than the one below.

## Problem

One replicated group serves 56,500 GETs or 16,400 PUTs a second ([time-table.md](time-table.md)), and 40 billion objects would put
3.5 TB on every voter. The user needs 310,000 GETs a second. More replicas fix neither the size nor the writes.

## Layout

A **root** group keeps nodes, buckets, keys, the archiver's lease and a map from 4,096 hash **slots** to groups. Each **group** is an
unchanged replicated log that owns the **names** (object and upload records) of its slots, and the blocks and stripes that it wrote.
A PUT stays one transaction and a GET one lookup. Blocks never move. A name that has moved points to **foreign extents**.
A stored cluster opens as the root and group 0 in one log, which owns every slot.

| Option | Why not |
|---|---|
| Separate layers for names and blocks | Two commits a PUT and two lookups a GET, and every delete and restore spans groups |
| Independent cells behind a router | Listings and keys still span cells, a rebuild uses one cell's links, and a split copies the data |
| An existing store | FoundationDB and TiKV are not packaged for Debian; the others lost a write after a disk rollback ([metadata-log.md](metadata-log.md)) |

## A fixed number of groups

### The owner of a file

Only a file's owner may call it unknown, so a node must know the owner without asking. A directory per group would have changed the disk layout and every node request. Instead, a new
ID of another group than the root has a 48-bit marker and the group's number in its low word, and keeps 72 random bits. The high word, which selects subdirectories and digests, stays random.
The root's new IDs never have the marker, so only IDs of earlier releases can have it by chance. The odds are computed, with 64 MiB blocks and five IDs for each:

| Marker and random bits | A stored ID of 40 PB has the marker | Two block IDs collide: 40 PB, 8 groups | 1 EB, 64 groups |
|---|---|---|---|
| 40 and 80 | 3 in 1,000 | 4 in 100 million | 3 in a million |
| **48 and 72** | 1 in 100,000 | 1 in 100,000 | 7 in 10,000 |
| 56 and 64 | 4 in 100 million | 2 in 1,000 | 0.16 |

An exabyte of earlier IDs would make the first 3 in 10,000. A false marker is harmless while the cluster has one group, because nothing reads it then. A split should scan for one first. A collision fails the second commit.

### What the groups know of the root

Each group's writer copies the root's tables into its own log (`metadata/root_copy.h`), so every transaction still reads one store, and no handler knows of groups. The root lists the keys of each numbered change;
a new group, one that is 100,000 changes behind, and all of them after a recovery of the root make a paged full copy.

| How a request sees a change of the root | Why not, or why |
|---|---|
| Every client sends the highest change number that it has seen | One change just before the root fails would block all of that client's requests. And a bucket that another gateway created would still be missed. |
| The root waits for all groups at each change | A group that is down would stop bucket creation and the start of nodes |
| Groups serve under a lease of the root | An outage of the root would stop everything |
| **A group catches up before it refuses** | A missing bucket, node or job, or another epoch, discards the result; the writer syncs, and the request runs again. A successful request costs nothing. |

That covers changes which permit something. Each of those which forbid something has its own rule:

- A **revocation** and the start of a maintenance wait until every group has applied them.
- A **node's restart** matters only to its reconcile, so a group catches up before each request of a node. `reconciled` is each group's own, and so is a flag for each disk.
- The **end of a drain** is a proposal. A group without blocks there marks the node drained in its own copy, which refuses later commits; any other sends a notice. Asking the groups first and then
  committing at the root would miss a write between the two. The root cannot tell that an undrained node is empty, so a change of rack now needs a drain even then.
- An **old leader** can commit to a group for 250 ms longer. Its commits are verified as before, and nodes refuse its deletes.

Liveness is the list of nodes that are not alive with all disks serving. The root builds it once for all groups, at most every 10 µs times the node count, and sends it only after a change. Two seconds after
its last sync, a group counts no node as alive, so it reclaims nothing, and it collects no garbage. But it takes a node's word that a write is synced.

### Rollbacks

| Who witnesses a group's marks | Cost |
|---|---|
| Each node, by a heartbeat to each group | 640,000 calls a second and 3 million connections at 10,000 nodes and 64 groups |
| Each node, through the root's heartbeats | Nodes times groups marks a second on the root's writer |
| **The root, in its log; the nodes witness the root** | Four transactions a second for each group |

If both are rolled back, as when they share machines, the nodes reveal the root's loss, and every group follows the root's recovery. The price is that a node cannot rule out a rollback of another group,
so the files of that group's crashed writes stay for the quarantine. While the root is down, only the gateways witness a group.

The design had a freeze and an epoch for each group. They are one for the cluster instead: the root's rules for disks and racks must know that *any* group is restored, and one epoch revokes the tombstones
in flight with no change to the nodes. The cost is that a restore of one group stops the freeing of space in all until `fsck` has passed. A group freezes itself first, and serves nothing until the root has followed.

A restored root could give a forgotten node's ID to another node, and hide the objects of a forgotten bucket. So groups offer both back, and a new node waits for that.

### Costs

CPU time of one thread, on a store in memory, in one run on a busy machine:

| Step | Time | At 10,000 nodes and 64 groups (computed) |
|---|---|---|
| The root builds the liveness of 10,000 nodes with 12 disks | 1.5 to 1.8 ms; 14 bytes if all are healthy, 2 KB without a rack, 90 KB after a failover | At most 2% of its writer's loop |
| The root runs an idle sync, without its RPC and log entry | 6 µs | 256 a second, and at most 500 |
| A group checks the slot and IDs of one packed write | 0.3 µs | |

`benchmarks/group_outage.py --seconds 10` ran three groups on one machine with a load average of 80 to 100, once for each kind of outage. Groups 1 and 2 got 500 GETs and 500 PUTs in each phase, and none failed:

| p99 of the slower group, ms | Before | Root down | A node down too |
|---|---|---|---|
| GET; PUT, the root killed | 24; 36 | 25; 42 | 36; 124 |
| GET; PUT, the root frozen | 28; 53 | 29; 43 | 15; 54 |

### Wrong at first

- A member's own requests to its writer named no group, and were refused. A two-group cluster of three nodes started all the same, because its node table fits one poll.
- While the root was down, one lookup or packed write for an absent bucket failed its whole batch. It now fails alone.
- `status` reported full redundancy once a node that had lost files had reconciled with the root alone. The node's heartbeat now names a group that lags, and the count is incomplete until then.
  Those copies are still repaired only after the node has reached that group.
- A group stored a job without its ID, and crashed on listing it. The simulation found that.
- If a bucket was created again before a group had removed over 1,000 uploads of its predecessor, the new one inherited the rest. The group now applies the creation only afterwards.

## Moving a slot: the first design

Its model is `models/slot_move.pml` of commit af7c7f7b.

1. The source marks the slot **outgoing** under a new epoch. From now on it records changed keys, and **holds** the releases of their extents.
2. It cuts **batches** of names, one at a time. Each has a random ID and names its predecessor; the destination applies only the next one.
3. Once the nodes' history marks cover step 1, and few keys are left, the source **fences** writes and sends the last batch. Reads continue.
   It lifts the fence by itself if that takes too long, so no other failure can pause a key.
4. The source commits **given**, drops the names without releasing them, and runs the held releases. That is the commit point.
5. Its redirects name the final batch. The first request that shows that ID activates the destination. The root's map is only a hint.

To cancel, the source needs the destination's promise that it never served the epoch. Only then does it run the held releases.

| Rule | Without it (the model's counterexample) |
|---|---|
| Releases are held during a move | A source rolled back to mid-move deletes an extent that the destination serves |
| The nodes witness step 1 before the fence | The same, after a rollback to before the move that no node can notice |
| Batches are chained by random IDs | A rolled-back source takes the acknowledgement of a lost batch for that of its own |
| A request names the owner's **tenure**, the final batch's ID, and changes groups only after "moved, not executed" | A retry runs in both groups; or a name from a lost history revives a released extent |
| A write commits its extent where it was opened, and that group forwards the name with the same request ID | (An upload in flight would fail at each move) |
| A foreign release leaves its group only after the nodes' marks have been compared | The nodes that delete the file check only its owner's history, not the sender's |
| Every message between groups carries the sender's mark of the receiver, which it also presents periodically | A group rolled back to before a forwarded commit expires the write, and deletes its file |
| Only a file's owner calls it unknown | Any other group deletes it |

Rejected before modelling:

- **Cloning the source as a follower.** It only halves a group, so eight groups cannot become nine even ones.
- **The root decides the move.** An outage of the root would extend a fence. And in a stored cluster the root and the source are one log, so
  one rollback would take both the decision and its witness.
- **Asking the root, or all groups, before each delete.** The first fails for the same reason; with the second, one group that is down stops all reclaim.

The model found three faults in the first draft. All involve a PUT whose extent was committed in a history that a rollback then lost, while
its forwarded name survived. Tenures were named by epoch, which a rollback repeats. The name could return to its own group unnoticed. And
a batch could carry it back. The last two need three moves, so the default bounds miss them.

| Bounds | States | Result |
|---|---|---|
| Two epochs, two batches, one rollback (in CI) | 3 million | Holds |
| Three epochs, three batches, one rollback (`STRIPELINE_FULL_MODELS=1`; 6 GB) | 57 million | Holds |

After a rollback the model checks only that no file of the *other* group is destroyed. Both groups may then serve the slot until a mark
reveals the rollback, as one rolled-back group serves stale data today. It assumes that a node which missed a mark quarantines what it is
told to delete, and that every mark is presented within the quarantine. It does not model the recovery: the destination keeps the slot if it
was activated; `fsck` must then check the rolled-back group's blocks against the names of all groups before it ends the freeze. A destination
restored to before a move lacks names that the source has dropped, so such a backup restores only together with the source's.

## Listings and bucket deletion (`models/bucket_deletion.pml`)

Each group's answer names the slots that it owned in the same snapshot. A page, or a check that a bucket is empty, counts only if the answers
cover every slot; otherwise it is repeated. Without that, a slot that moves between two answers is missed. A deletion closes the bucket by a
numbered change of the root, asks each group once it has applied that change, and deletes only if no later change has reopened it.
I expected that a destination must also catch up with the source's changes before it serves. The model holds without that rule.

## Copies (`models/copy_intent.pml`)

A copy across groups stores an intent on its source key if the version is unchanged, and then commits at the destination. A writer that meets
an intent first has the destination abort the copy, unless it has committed. The cost: while the destination's group is down, writes to that
one source key wait. A deadline on the intent would end that wait, but would rest on clocks.

## The copy of the root in use

The groups copy the root's records four times a second, and before they refuse a request for lack of one.
