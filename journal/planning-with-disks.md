# Planning with disks

## Problem

A stripe with two core racks reads each block twice and the kept replica a third time. On lab-disk-bound that needs 2.7
times `disk_bound_s` before any seek. The goal is 2.3.

## Design

A node's disks are one resource, priced like a link. One resource per disk would triple the links of a six-disk cluster,
and the node, not the planner, chooses the disk of a new copy.

The planner also tries a plan that first chooses the kept replicas and folds those. Model, lab-disk-bound, seed 1:

| When it is tried | Read ratio | Time |
|---|---|---|
| The repeated reads are over 40% of the route's cost | 1.58 | 77 s |
| **They cost more than four crossings** | **1.40** | **58.5 s** |

The first rule looked safe, but seven repeated reads are 44% of a route with ten reads and three parities, so noise in the
prices decided.

I assumed one access for every eight access times of transfer. The lab's disks counted one for every 560 KB, which is
three. With that figure the model gives 67 s.

## The lab

Seed 12, `--quick`, on a machine with a load of 30 to 70 on 32 cores. One run each.

| Variant | Time | In flight | Mean and highest disk time at the share |
|---|---|---|---|
| Read ratio 1.60 | 151 s | 54 | 82 s, 114 s |
| Read ratio 1.41 and `concurrency_factor = 3` | 107 s | 161 | 77 s, 94 s |
| **1.41, and a late transfer keeps a quarter of its disk rates** | **107 s** | **80** | |
| The same with 24 transfers per disk, and parities on the disk with the fewest queued jobs | 112 s | 173 | 77 s, 97 s |
| A sixteenth, 12 per disk, and that choice of disk | 108 s | 111 | 77 s, 93 s |

In the first row the disks began 87% busy and fell to 55%: transfers queued at the slowest disk and kept their
reservations on all others. Choosing the parity's disk by its queue did not even out a node's two disks, and was dropped.
The chosen variant took 92.1 and 93.1 s, 2.28 and 2.31 times the bound, on seeds 31 and 32.

What remains is the busiest single disk, about a fifth above the mean with 43 reads per disk. The model does not see it, so
its forecast for this scenario is 27 to 37% short.

## Startup time and single disks

The model gave 1.24 times the bound for lab-hard-disks and the lab 1.39. A node reads a run of each source before it sends, which takes
up to 0.5 s at the share. A successor was admitted one round before its predecessor's end, so its grant was unused meanwhile. It is
now admitted earlier by that time.

The choice of a parity's disk by queued jobs had failed because a queue holds only the next run of each stream. A disk now counts
the bytes of its running tasks.

An idle 32-core machine, seed 7301, `--quick`, one run each. lab-hard-disks has one disk per node, so it shows the first change alone;
on lab-disk-bound the two were not measured apart.

| | Before | With both |
|---|---|---|
| lab-hard-disks | 79.6 s, 1.43 times the bound | 75.7 s, 1.35 |
| lab-disk-bound | 93.8 s, 2.32 | 85.2 s, 2.11 |
| Its mean and highest disk time at the share | 66.9 s, 79.2 s | 67.1 s, 76.9 s |

The model has no startup time, so the earlier admission costs it 1.5 s on lab-hard-disks. On lab-disk-bound it goes from 67 to 61 s.

What remains on lab-hard-disks includes its start: the first transfers all read whole blocks at once, and the uplinks need 5 s to fill.
Two further designs were run side by side on 8 racks with 3 GiB (seed 9103, load average 50, one run each):

| | Time | Uplink use in the third second | In flight |
|---|---|---|---|
| **As above** | 64.0 s | 0.36 | 51 |
| A transfer takes a third of a disk that has slack, not an eighth, and verification yields to newer tasks (0521f5f) | 64.8 s | 0.65 | 41 |
| Also: a transfer gets no rate until its disks should be ready (ff4bf3d) | 63.4 s | 0.65 | 42 |

Both start faster, but the total times do not tell them apart, so neither was kept.

## model-julebrook

Uplinks were 94% busy, but with 2.4 crossings per stripe. The scheduler's feedback gave a disk the mean price per byte of
an uplink, although the disks have several times the capacity, so plans spent crossings to spare disks that had slack.
With the disks' own mean price, a fault-free run of 30 TB has 2.26 crossings and takes 1.37 times the uplink bound; one of
60 TB had 2.58 and 1.50 before. The whole night, with its faults, takes 74 min on seed 21, which is 1.37 times the uplink bound and
misses the goal of 1.3. Its busiest resource is a disk in an old rack: those racks read ten blocks for every stripe in
which they are the second core.

The disks are a second bottleneck, not a fault of the prices. On a third of the cluster with 20 TB, the new racks' disks are busy for
89% of the run and the uplinks for 93%; without disks it takes 1.148 times the bound, and with them 1.325. Each block is read 2.7 times:
in one or two cores, as a kept replica outside them, and as its part of the parities' verification. With 14 TB, where it takes 1.341,
a disk price of 0.4 times the mean gives 1.334, twelve transfers per disk 1.320 and both 1.313. On lab-hard-disks both cost 2.6%,
so neither was kept.

## Link-aware placement

With `link_aware = true`, model-one-uplink-two-rack takes 6.24 h on seed 21, against 9.35 h. Its stripes have exactly three
crossings and its bound is 5.42 h, so the rest is headers and uplinks that are 95% busy. Only moving a replica of each
slow-only block would leave the slow racks 11% emptier in the placement test, so another block moves one in.
