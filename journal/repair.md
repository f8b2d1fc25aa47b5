# Repair and compaction

## Problem

Lost replicas, lost pieces, corrupt files, drains and deleted data all end in the same thing: make a
verified copy somewhere valid, and then drop another. They must survive a change of leader, race safely
with archival and deletes, run most endangered first, and use their own share of each link.

## One loop with no stored plan

| Option | Problem |
|---|---|
| A durable task for each repair | Goes stale when a node returns or an object is deleted, and needs its own recovery |
| Each node repairs what it lacks | A dead node cannot, and nothing sees the links' shares |
| Look the group up, choose one step, commit it, repeat | A lookup per step |

The third needs no recovery: the metadata is the only state, and a step is committed only if the block
has the version that it was chosen from. A drain is a node whose copies do not count. Compaction is a
few more steps of the same chooser, so it cannot race with the repair of its own stripe.

A dead node's copies are not marked in the metadata. That would be 500,000 transactions to undo when
it returns; instead the leader reads the node's copy index and treats the copies as absent.

`repair_delay` is 30 s, not the minutes that large stores often wait. Repair stops when the node returns
and is bounded by its share, so a reboot wastes at most a few minutes of that share, while every second
of delay is spent below three copies.

## Speed

`benchmarks/repair_speed.py`: 30 nodes in ten racks on one 8-core virtual machine, 2,000 blocks of
512 KiB, 5 MB/s of repair share per uplink. Measured, in MiB/s of rebuilt data, including about a second
to find the work and to notice its end. Each figure is one run. Nine whole uplinks carry about 38 MiB/s
of payload, and a decode crosses racks several times.

| Version | Lost replicas | Lost pieces | Drain |
|---|---|---|---|
| Idle prices, 15 repairs at a time, each takes all that is free | 13.0 | 4.5 | 4.3 |
| The same with 60 at a time | 15.2 | 4.5 | 3.8 |
| Prices rise with the plans on a link, 15 at a time | 14.9 | 4.8 | 9.2 |
| The same with 60 at a time | 15.4 | 5.3 | 9.6 |
| Prices, 15 at a time, 7% of each link left free | 19.8, 20.0 | 4.7, 4.3 | 8.6, 8.0 |
| Prices, 15 at a time, each at most 23% of a link | 12.9, 12.7 | 4.8, 5.0 | 9.2, 8.8 |
| **Prices, 60 at a time, each at most 23% of a link** | 22.4, 24.5 | 5.4, 5.5 | 7.0, 7.4 |

The first guess for the low replica rate was too little concurrency, and the second was the start-up
cost of short flows. Four times the concurrency changed little, and blocks of 4 MiB gave 14.3 MiB/s, so
both were wrong. The log showed a steady rate of just under half the share, and that was the hint: a
plan that takes all of an uplink leaves nothing for the acknowledgements of a plan in the opposite
direction, so each rack either sent or received. Limiting a plan to 23% leaves that room and packs
better, but only with enough plans to fill the links; by itself it was no faster than the first version.

Prices doubled the drain because they send some pieces to nodes of the same rack and others out through
the uplink, instead of all along the one cheapest path. The final version drains about a fifth slower than
the best one; it was chosen because a lost node is the urgent case.

Decoding has not improved much. A chain through ten pieces holds both directions of several uplinks at
once, so few fit together. Giving repair the batch engine's admission, which raises the rates of running
plans, is the next thing to try.

## Steps that waited for slow racks

A step was chosen, and then waited for its links for as long as it took. With a node lost during archival
(lab-three-rack, `--scale 0.3`), a fifth of the copies drew a slow rack, which takes one every 19 s. They waited for
minutes while the fast racks were idle, and then copied blocks that had been archived meanwhile: 101 of 234 steps failed.
In two of three runs their files were still there 120 s after the job, and the checker reported orphans.

| Option | Result |
|---|---|
| Look the block up again just before the transfer | Not built. It saves the wasted copies, but a needed one still waits for minutes. |
| Weight destinations by link rate | Not built. It also starves slow racks when repair is light, and obsolete steps still run. |
| **Choose a waiting step again every 2 s, and cancel a running one whose block changed** | 16 of 174 steps were obsolete, and repair ended a minute before the job. |

The attempt is now opened after the grant, so choosing again costs one lookup and no transaction. Each half has a test
that times out without it. On equal links the rates are unchanged (two alternating runs): replicas 20 and 21 MiB/s
against 22 and 22, pieces 5.4 and 5.0 against 4.6 and 5.0.

One file had stayed for 75 s, four times the time of a copy, while a second copy ran into the same rack. A plan could start
at 15% of a link's rate even where it was meant to have the link alone, and a grant never grows. That explanation is
inferred: a run that logged each grant had none that low into a slow rack. The minimum is now 65% of the plan's equal part.

The audit then saw a block with two replicas wait for six minutes while compaction copies finished. Urgency ordered only the
queue, and the groups that had left it competed equally for links. A waiting plan now claims its slowest links against plans
with a higher loss margin. Claiming all its links was rejected: blocks whose only source is behind a slow uplink draw random
destinations, and would keep every fast rack idle.

## Scrub

A fixed rate rereads a small cluster continuously, and a fixed interval overloads a large one. The scrub
takes the slower of the two, spread evenly. It stores no position: copy IDs are random, so a leader that
starts at a random ID favors none.

In lab-faults that pace was too slow for a node with many corrupt files. They were found one at a time
over four minutes, each by an archival attempt that it aborted, and 9-23 were still undetected at the end.
A whole pass at full speed after each finding would read 16 TB because of one flipped bit. Each finding
now buys 512 fast reads on that node, so the scrub goes on exactly as long as it keeps finding damage.

The scrub of a node speeds up. After each finding, it reads the next 512 at eight times `scrub_rate`, so a failing disk is read to its end.

## fsck after a restore

The first fsck passed on a restored cluster that had five objects written after the backup, and so
unfroze deletes. Gateways open writes ahead of time, so the backup listed those files as pending, and
a pending file is no orphan; they would have been deleted when the writes expired. While deletes are
frozen, fsck now counts every file that was never committed.

## Compaction

A stripe with L of ten equal blocks left takes 14 blocks of space.

| Option | Space afterwards | Crossings | Cost in code |
|---|---|---|---|
| Replicate the L blocks, retire the stripe, let the next job archive them | 3L, then 1.4L | 2L, then 0.2-0.3 L | Two small transactions |
| Encode blocks of several sparse stripes into a new one directly | 1.4L | About L, since single copies share no core rack | A block in two stripes at once, in every reader and in repair |
| Update the parities to exclude a deleted block | L + 4 | 4 per deleted block | Mutable parities, and stripes of varying width |

These are estimates; only the first was built. It frees space at once for L of 4 or less and costs one
block for L = 5, the default threshold, until the next job.

The new replicas are added as spares, and the stripe is marked so that reclaim leaves them alone. The
stripe protects the blocks until one transaction has checked three copies of each and retired it.

A stripe that has lost five pieces leaves its surviving blocks with one copy each. Replicating them
automatically was rejected: during an outage of several racks it would triple everything still readable
and fill the remaining disks. Such a stripe is compacted once the lost objects have been deleted.

## Timeouts and retries

A step that waits 2 to 10 s for its links is chosen again. Archiving or deleting a block cancels its transfer. A failed one tries other nodes, or decodes.
It times out after 30 s plus 20 times its planned duration. The holders of a logged `slow flow` are avoided for ten minutes; a retry that needs them, or the same destination, gets four times as
long, up to 256 times. `cannot repair` names what is impossible, which is retried within 30 s. Unreadable data gets at most half of the repairs and a tenth of a node's time.

Taking back a damaged copy and salvage also apply to a block without an intact replica, and after three failures of one source. A rebuilt parity prefers a rack without one. A stripe from a higher
`max_pieces_per_rack` gets the new limit if a rack has room, and otherwise keeps its own or the lowest feasible one.

## The steps in use

The leader lists the data that each failure affects in its *damage table*, which [`status`](../docs/operations.md#health) also reads. It holds up to 32 million blocks and stripes, of 200 bytes each.
The most endangered data goes first, without interrupting transfers. Repair yields to customers, down to half its rate. It uses the first step that applies:

1. Adopt a verified spare replica that fits the placement.
2. Copy a readable copy.
3. Decode up to four pieces from ten others, in one chain.
4. Take back a damaged copy that proves intact. This needs no space.
5. *Salvage*: take or decode each 4 KiB chunk from the copies in which it is intact. If that fails, the copies stay, GETs read the other chunks, and the log has the offset.

While only two racks have room, `three-rack` blocks are *misplaced*; repair moves them when a third has room, and keeps a lost copy
there listed until then. A fourth replica goes once three others serve outside maintenance. A repaired stripe gets a lowered `max_pieces_per_rack` if a rack has room.

The commit checks length, CRC32C, fingerprint and placement.
