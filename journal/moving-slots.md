# Moving hash slots while serving

## Problem

A stored cluster is one group, and [groups that are added](metadata-groups.md) stayed empty. A move must leave the blocks where they are, resume after any crash, pause a key for
under a second, and never let one group delete a file that another needs. Names are ordered by key, not by slot, so finding those of one slot costs a scan of all.

## Design

An operator stores a **target** for each slot in the root. The writer of each group does the rest, from state in its own log (`metadata/slot_moves.h`):

1. It starts to move all slots of one target, and from then on logs the keys of their changed names.
2. It stores a **batch** of scanned and changed names under a random ID, and sends it. The destination applies only the successor of its last batch, and does not serve those names.
3. Once the scan is finished, and the root and most nodes have witnessed step 1, one transaction gives the slots up and stores the last batch: the **handover**.
4. That batch makes the destination the owner. The source then purges its names, without releasing their extents.

The first design (commit af7c7f7b has its model and notes) had four mechanisms more:

| First design | Built | Why |
|---|---|---|
| A fence on writes, which the source lifts after a timeout | None. For two commits nobody owns the slots. | A destination can fail just after any commit point, and a source before its redirect is seen. The fence protected only a window of the same length. |
| Each request names the owner's tenure | `OBJECT_MOVED` is the request's recorded result | A late duplicate gets that answer again, even once the slot is back |
| The old group forwards a write in flight | The gateway opens a write at the new owner that lists the blocks, and then commits them at the old | A forwarder whose peer is down for longer than results are kept cannot tell whether to release. An open write expires and releases by the existing path. A packed write is appended again. |
| Marks in every message between groups | The root witnesses the groups, as before; a *witness round* waits 4 s for the nodes | One function serves the handover and the releases |

Other choices:

| Question | Options | Chosen |
|---|---|---|
| How a batch survives a crash | Read it again, with the same ID: then the destination may hold other contents, even from a lost history. Or store it. | Store it: one large value, overwritten each time |
| Changed names | A set needs a version in each entry, and leaves deletion markers all over. A log needs neither. | A log of keys, read from a cursor |
| Several destinations in one scan | Splitting 1 into 8 reads the store 4.4 times, against once. | One destination a pass |
| Parts, whose keys have no slot | Rewrite them under new keys; an index by upload ID; or treat them as children of their upload | Children. The cursor can stop inside an upload. |
| Deletes during a move | Holding all until the end would free no space for hours | Held until the destination has applied a later batch |
| Counters | The destination's imports count only at the handover, when the source subtracts the same sum | Totals stay exact. Usage by bucket counts stored records, so it is too high during a move, and says so. |

## Rollbacks

Each group **claims** slots in a generation, which follows the time. The root's map is computed from the latest claims, so it needs no repair after its own rollback. A group whose claim is outranked
stops serving the slot, discards its queued releases, and purges the names only after the freeze: until then, restoring the other group too makes them the right ones. Slots that nobody claims wait for such a restore, or for `AdoptSlots`.

A restore of a block's owner loses the releases that it had received, and no name is left to repeat them. So senders keep them for seven days, and send them again after a recovery. **Open:** an older backup, or one
from before the move, leaves bytes that no name uses. `fsck` drops such blocks only if they are unreadable. A full sweep needs one snapshot of all names: a paged scan can miss an extent that goes from a part to an object meanwhile.

## The model

`models/slot_move.pml` now includes the recovery and the end of the freeze. I wrote the code first, believing that the reasoning above was complete. The model then found six gaps, and writing it a seventh:

| Counterexample | Rule |
|---|---|
| The source loses a PUT whose name the destination has, and its file's quarantine ends | No quarantine ends during a move |
| The destination forgets a cancellation, and a late last batch makes it the owner | The root witnesses the cancellation, and a source that takes slots back outranks that batch |
| Late batches arrive after a recovery | A batch names the root's recovery number |
| A passed write commits after `fsck`, naming a block that a restore has lost | No such write spans a freeze |
| A rolled-back source redirects a commit that it had run. The repetition replaces the object by itself, and releases its extents. | The same, and `CommitBlocks` waits until the handover is confirmed |
| The freeze ends while a source has yet to take its slots back | `fsck` waits for the moves to end |
| A commit whose write is forgotten would publish an object without its foreign extents | It is refused |

It excuses what a single group suffers too: a rolled-back group that forgets an abort can publish bytes that are already deleted. Its 19 planted bugs each fail.

| Bounds | States | Result |
|---|---|---|
| One move, three batches, one rollback (in CI) | 1.1 million | Holds |
| Two moves without the PUT; three without a rollback (in CI) | 0.3; 0.7 million | Holds |
| Two moves, four batches, one rollback (`STRIPELINE_FULL_MODELS=1`) | 29 million | Holds |

It has two groups and one rollback, and treats the root as global state. Three groups, and rollbacks of the root or of several groups, are only simulated.

## The simulation

`fault_simulation --groups N --moves` sets random targets every few seconds. It injects faults, and takes the snapshots for rollbacks, right at the transactions of a move. A new owner must have exactly the last owner's names, and at
the end every byte must have one name. Six planted bugs each fail; none of them needs a rollback.

| Finding | Cause and fix |
|---|---|
| Wrong object counts, in 1 of about 100 schedules. It could have lost names without any rollback. | Slots came back before their source had ended their move, whose purge then covered them. The model had that guard; the code did not. |
| No group owned any slot, and nothing was frozen | The destination lost one unwitnessed entry, its last batch, after the source had purged. The root now witnesses the completion first. |
| An adoption discarded names that the destination had copied | Purges now wait during a freeze, and an adoption keeps what is there |

After these fixes, 133 consecutive schedules of three groups with rollbacks passed. A handover outside faults is checked to take under a second of simulated time.

## Speed

Ten voters shared one 32-core machine with other work, at a load average of 60 to 90, so these are single, noisy runs with batches of 1,000 names. [scaling-of-groups.md](scaling-of-groups.md) has separate machines.

| Half of | Customers | Copy | Copy and purge |
|---|---|---|---|
| 4 million objects | 64 GET and 64 PUT clients, for the first seconds. Their p99 went from 25 and 99 ms to 29 and 136 ms. | About 20,000 names/s | 190 s |
| 1 million objects | None | 13,500 names/s | 60 s |

A batch costs two commits and two read barriers in series, 50 to 75 ms here, while the destination's writer is 20% busy. A purge read only 4,000 names for each commit, on the event loop, however few it removed.
So batches now have 3,000 names, and a purge reads up to 50,000 on another thread and removes 2,000. **The gain of that is not measured.** At 20,000 a second, 150 million names would take two hours, and as long to purge.

### Where the time goes

One group of two-core voters gave 320,000 to 355,000 names to each of seven others ([the run](scaling-of-groups.md#a-second-split)). Moves to even groups read the next batch while the destination imported the stored one.
Each cell is the mean for a batch of 3,000 names, in ms. From the second move on, a purge ran beside it.

| Destination | Customers | Read the stored batch | Import | Scan | Store | Overlap | Names/s |
|---|---|---|---|---|---|---|---|
| 1 | Yes | 22 | 109 | 129 | 108 | | 7,900 |
| 2 | Yes | 33 | 104 | 146 | 135 | Yes | 9,200 |
| 3 | Yes | 38 | 135 | 160 | 139 | | 6,300 |
| 4 | Nearly throughout | 27 | 111 | 112 | 106 | Yes | 11,000 |
| 5 | | 9 | 69 | 46 | 53 | | 16,400 |
| 6 | | 7 | 81 | 25 | 48 | Yes | 21,300 |
| 7 | | 7 | 66 | 19 | 43 | | 21,400 |

I expected the scan to dominate. It is a third at most, so one scan for all destinations would gain little by itself: a move is a chain of two commits and a scan, in series. The overlap takes the shorter of scan and import out of
the chain, which is 1.2 times when idle and 1.3 to 1.45 under load by these stages, and is now always on. It changes no message or record, because a batch was always read some time before it was stored. It adds no work, except one
scan when an import fails.

What remains is the two commits. Several batches in flight would change when held releases are freed, and several destinations at once need an `OutgoingMove` for each; either needs the model first, and **neither is built**.
At 10,000 to 21,000 names/s, halving a group of 4 billion objects takes 26 to 56 hours, and splitting it into eight 46 to 97 (projected from these small tables).

## Restores

| Problem | Options | Chosen |
|---|---|---|
| A restored group brought back `public-read` objects that had been deleted or made private | Suspend all of S3, as for the root: every key would wait for one group. Block the buckets in the root: gateways cache that for 3 s, and a customer could lift it. Suspend only that group's ACLs: its names can move, and an adoption revives another group's. | The root suspends object ACLs in all groups, in the transaction that follows the recovery, so before the group serves. Each lookup carries the flag. `metadata confirm` ends it. Clusters without public objects need no confirmation. |
| A commit in flight across a restore of the root got 403, which clients do not repeat | | Its own outcome, and 503. A gateway of 0.2.1 answers 500. |
| The source is restored to before a move. Its superseded names are purged without a release, so the bytes of those deleted before the handover stay. | The new owner could release each extent that the key no longer uses | **Open**, with an expected failure: it would be a new way to delete data, outside the model |

`fsck` already checked the foreign blocks of retained objects; a test now shows it. Rollback seed 115, which had not converged on b6c987e8 because the simulated operator never removes a corrupt file that `fsck` names,
is another schedule since. Seeds 101 to 500 with `--rollbacks` pass on 06b91e47, and the simulated operator is unchanged. With the overlap, seeds 5 to 40 of three groups with moves and rollbacks pass.
