# Migration: archival without a job

## Problem

Everything landed with three replicas, and `STANDARD_IA` on a PUT was ignored. Copying 40 PB needed 120 PB of disks, or an operator who alternated copies and jobs.

## Design

A block written as `STANDARD_IA` has a flag. Once it is sealed it is in the *backlog*: an index of its own and two space counters. So finding work costs nothing for hot blocks, and
gateways learn the backlog's size from the cluster view.

| Option | Why not |
|---|---|
| The gateway writes stripes itself | A second write path, outside the caps and the verified commit |
| A job that starts again and again | It blocks operators' jobs, and pushes theirs out of the list of 100 |
| A second engine beside the job's | Each accounts for the whole cap of every link |
| **Rounds of `BatchRun` without a job record, which any job aborts** | The backlog waits during a job. That job frees space too, unless it is paused. |

These were reasoned, not built. A round starts when the backlog has a block for each three racks, takes a sixteenth of the free space, has not grown for 2 s, or is ten minutes old. It leaves open blocks
alone, because sealing them in every round would make short ones.

A gateway admits such an upload only if the free space will stay twice the backlog, and counts its last 2 s of uploads, times the number of gateways, as not yet in the view. It waits before the
body is read, so the client is slowed by TCP. Filling the disks and then waiting would also work, thanks to the reserve, but would refuse every other upload meanwhile.

## Results

`benchmarks/migration.py`: photos and videos, 16 nodes, rclone 1.60 with 32 transfers, on a busy machine. After a third, rclone and both archivers are killed. Every byte is compared. One run each.

| Version | Source | Disks / source | Result |
|---|---|---|---|
| 5cfe2bd | 1,000 MiB of files | 1.6, of which a tenth is reserve | **Stuck at 84%**, with 0.55 bytes of parity for each of data |
| Equal blocks | 2,000 MiB of files | The same | 668 s, 33 refusals that rclone repeated, footprint 1.43 |
| Equal blocks | 2,000 MiB in SeaweedFS 4.18 | The same | 87% in 50 s; **the last videos were refused** |
| Equal blocks | The same | 1.6 besides the reserve | 41 s, no refusal, 24 rounds, footprint 1.50 with the parts of the killed uploads |

**Wrong guess:** the grouping would find equal blocks, as in a night's batch. As the disks fill, a round has 10 to 30 blocks, and those of a growing store had any length up to 8 MiB. Such objects are
now cut to the size of packed blocks, so up to 64 GiB for each group all blocks are equal. A larger store has large rounds.

Disks under 40 GiB keep a tenth in reserve, so 1.6 leaves 1.44 for a footprint of 1.41 to 1.43. The last video still needs three replicas, and the parts of the killed uploads stay until they expire.
That limit is one of small disks: the reserve of 20 TB is 0.02%. Letting these uploads use the reserve was not built.

The fault simulation passed 156 schedules, with rollbacks and groups too, when half of its keys were written as `STANDARD_IA`. That change is not kept.

## Padding, and disks of exactly 1.6 times the store

A small round grouped by racks, whatever the lengths, and its padding stayed for good. Three changes, measured only together:

- **Rounds accept padding late.** While the backlog grows, a stripe with over a tenth of padding waits for a later round. After 2 s without a change, or if space is scarce, such stripes' blocks are regrouped
  by length alone, at up to three times the crossings. What is still padded is archived after 30 s, or 5 s if space is scarce. Always regrouping would cost a large migration crossings that a later round avoids.
- **A store below 128 MiB had blocks of 1 MiB beside shorter packed ones.** They are now equal there too.
- **The guide** aborts the uploads of a killed rclone, whose parts had taken the footprint to 1.50, and copies the largest objects first. The last object needs three replicas, and a video of a fiftieth of the store needs 0.03 more than the 1.44 that such disks offer.

| From SeaweedFS, one run each | Before | After |
|---|---|---|
| 10 MiB: parity for each byte of data; footprint | 1.42; 2.51 | 0.40; 1.40 |
| 60 MiB | 0.85; 2.83 | 0.40; 1.41 |
| 1,200 MiB into disks of 1.6 times that, with their reserve | Both runs failed | 72 and 95 s, no refusal; 0.404; 1.42 |

The footprints after are read 35 s later than those before, for the final round. Such a cluster ends 98% full, and most of that time is the last tenth, in over 40 rounds. Halving the reserve was rejected by reasoning: in a cluster of 16 nodes, a tenth of a disk holds about one block of the largest size.

## Not done

The dedicated blocks of an upload whose slot moves to another group before its commit lose the flag, and wait for a job. So do uploads during a rolling upgrade.
