# Metadata groups: the protocol

Status: designed and model-checked. The product still has one group.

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

## Moving a slot (`models/slot_move.pml`)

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
