# Figures that were not measured again

These stood in [performance.md](../docs/performance.md) until 06e7ec40. Still older ones are in [baseline.md](baseline.md#figures-of-010-and-020-that-were-not-measured-again).

- Archival: lab-real-night is from c8b6090, and the other scenarios from development versions of 0.2.0. A dagger (†) marks a figure from 0.1.0.
- All other sections: commits of 0.3.0 between ad20390 and 06e7ec40. The entry that each row links to, or the one on its subject, has the method.

## Archival (measured)

The scenarios of `make figures`, with three seeds and 10 to 32 cores each. Most scenarios archive 8 GiB on 100 nodes in 20 racks, four of them slow,
with TLS, FIFO switch queues, a 30% share and customers reading. Data is on tmpfs, behind
[emulated hard disks](../docs/lab.md#emulated-hard-disks) where the table says so.

| Scenario | Conditions | Time, s | / bound | Goal | Read p99 before / during, ms |
|---|---|---|---|---|---|
| lab-real-night | Photos, hard disks, uploads, deletes, a read burst, five faults | 115.2, 113.4, 113.5 | 1.39 to 1.41 | 120 s; [an earlier run](cost-of-fixes.md) missed it | 26 / 31, 28, 31 |
| lab-hard-disks | 2 MiB blocks, hard disks | 78.4, 75.7, 74.7 | 1.34 to 1.40 | 1.3: **missed** | 29 / 36, 38, 35 |
| lab-disk-bound | Hard disks, ample links | 84.9, 87.5, 87.4 | 2.10 to 2.17 of the disk bound | 2.3 | 23 / 28, 28, 28 |
| lab-photos | 130,000 objects of 1 KiB to 16 MiB | 69.4, 68.6, 68.5 | 1.23 to 1.24 | 1.25 | 11 / 11, 11, 11 |
| lab-three-rack | 512 KiB blocks | 66.2, 66.1, 66.4 | 1.18 to 1.19 | 1.15: **missed** | - / 17, 17, 17 |
| lab-two-rack | Two-rack placement | 61.3, 54.5, 62.7 | 1.08 to 1.14 | No slower than 0.1.0 | 20 / 31, 25, 27 |
| lab-few-racks | Eight racks, three slow | 30.3, 31.0, 30.0 | 1.57 to 1.63 | 80 s | 5 / 12, 10, 12 |
| lab-faults | Nine faults, uploads, deletes | 100.0, 104.1, 109.1 | 1.63 to 1.78 | 100 s: **missed twice** | 19 / 42, 31, 36 |

No run had a violation, a wrong read or a failed request, and no 1 s window exceeded 98% of a cap. "Before" is the median of the seeds,
or a dash for runs with `--quick`. lab-hard-disks **misses** the goal of 1.2 times that latency. lab-three-rack is 1%
slower than in version 0.1.0. PUT p99 is 1.3 to 1.7 s in lab-real-night, and 5.5 to 6.2 s in lab-faults.

The journal has [ten further scenarios](baseline.md#figures-of-010-and-020-that-were-not-measured-again), of which four **miss** a goal: photos on hard disks, archival of small objects,
1,000 nodes, and uploads beside a job. In 15 power losses on 16 machines, nothing acknowledged was lost and none of 174,000 answers was wrong.

### Other strategies

`stripeline-lab run --strategy NAME` uses the same executor, caps and commit protocol; `benchmarks/compare_strategies.py` does so in the
model. The strategies are our reading of the published designs. `auto` is this many times as fast†:

| Scenario | `central-priced` | `ear` | `archpipe` | `central` | `chain-naive` |
|---|---|---|---|---|---|
| lab-three-rack, modelled | 1.5 | 16 | 9.9 | 62 | 205 |
| The same, measured on smaller batches | 1.5 | 16 to 20 | 12 to 15 | 80 to 120 | |
| lab-two-rack, modelled | 1.0 | 8.2 | 11 | 33 | 102 |
| lab-fixed-stripes, modelled | 1.0 | 11 | 2.1 | 13 | 41 |

![Use of each uplink over time, for auto and central on lab-three-rack](../docs/images/uplink-use.png)

Racks 16 to 19 are the slow ones, and `central` waits for them.

## S3 (measured)

`benchmarks/compare_s3.py`, against SeaweedFS 4.18 (three replicas) and MinIO 2025-01-20 (2 + 2), on 32 cores and tmpfs. Each system has 16 storage processes and
survives the loss of two. The gateway's cache is off, 32 connections use HTTP, and every byte is checked. Cells are requests/s, then the CPU time of all servers per request
in ms: medians of three runs. Stripeline is a2e2a0f with two fewer system calls a request; only its first row has lookup batches 200 µs apart.
The peers were not run beside later commits.

| Request | Stripeline | ad20390 | SeaweedFS | MinIO | Per CPU second / the better peer |
|---|---|---|---|---|---|
| GET 4 KiB | 17,860; 0.58 | 17,536; 0.71 | 15,736; 1.14 | 5,339; 4.2 | 1.97 (goal 2: **missed**) |
| GET 256 KiB | 8,059; 1.5 | 9,528; 1.6 | 9,314; 2.2 | 3,647; 6.3 | 1.5 (goal 2: **missed**) |
| GET 4 MiB | 959; 15.8 | 858; 18.4 | 1,487; 12.8 | 1,264; 17.1 | 0.81 (goal 0.8) |
| PUT 4 KiB | 3,380; 1.2 | 3,204; 2.3 | 4,237; 4.2 | 4,559; 5.0 | 3.6 (goal 2) |
| PUT 256 KiB | 1,392; 5.2 | 2,042; 6.4 | 2,162; 10.2 | 1,511; 14.3 | 1.96 (goal 2: **missed**) |
| PUT 4 MiB | 333; 59 | 312; 70 | 192; 118 | 460; 50 | 0.84 (goal 2: **missed**) |

Stripeline also pays for internal TLS and for five copies of its metadata; SeaweedFS has one. One stream has 917 MB/s for a GET.

Later medians of three alternating runs, in the same units:

| | GET 4 KiB | PUT 4 KiB | PUT 4 KiB, 512 connections | PUT 256 KiB |
|---|---|---|---|---|
| ad20390 | 17,673; 0.71 | 3,448; 2.1 | 24,515; 0.43 | 2,135; 6.2 |
| 5e90c68 | 20,794; 0.59 | 3,858; 1.1 | 23,188; 0.44 | 2,033; 6.3 |

By those figures, a CPU second serves about 1.6 times the better peer's PUTs of 256 KiB. One decoded stream had 296 MB/s at 33a4b8d (goal 400: **missed**).

## Metadata (measured)

`metalog_benchmark traffic`: 60 stub gateways, which move no object bytes, and one group of five eight-core virtual machines, 2 ms apart. Keys have 40 bytes and
Zipf 0.8. Single runs; `benchmarks/metadata_traffic.sh` runs it on one machine.

| Figure | 10 million objects, in memory | 130 million, in 4 GiB |
|---|---|---|
| GETs/s alone; PUTs/s alone | 211,000; 44,000 | 89,000; 30,500 |
| GETs/s and PUTs/s together | 194,000 and 32,600 | 30,000 and 35,000 for 9 minutes; then 24,500 to 31,000 PUTs/s |
| GET p99 beside mass deletes and listings, over that without | At most 1.27 | |
| Catch-up of an emptied voter under that load | | 200 s |

A compacted object takes 87.6 bytes at 300 million, and a replica lists 356,000 keys/s at 240 million (`benchmarks/metadata_scale.py --records 1200000 --objects N`).

On one busy machine, a page of 1,000 keys takes 0.7 to 1.4 times as long over eight groups as over one (`benchmarks/group_listings.py`).
With the root of three groups down, none of 4,000 requests for the others' keys failed (`benchmarks/group_outage.py`).

## Rebuilds (measured)

| Figure | Value | Command |
|---|---|---|
| A rack of stub nodes, default share | 1.27 to 1.29 times the bound | `benchmarks/rack_loss.py rebuild` |
| From a second failure to a complete `status`, with 1 or 10 million pieces lost; stubs, 16 cores | 3.3 to 5.2 s, once the first is counted, which takes 6 s or up to 103 s | `benchmarks/rack_loss.py second-failure` |
| Modelled, of stripes from 0.2.1: a node; a rack | 6.25 and 5.03 crossings a byte; 75 min and 39 h | [Method](repair-layouts.md) |

## Components (measured)

The journal has [older figures](baseline.md#figures-of-010-and-020-that-were-not-measured-again) for hung disks, overload, and a node's memory and restart.

| Figure | Value | Command |
|---|---|---|
| Footprint of archived photos and videos with a quarter deleted; bytes between racks per deleted byte | 1.48 to 1.49; 2.5 to 2.7 (goals 1.5 and 3.3: met) | `benchmarks/compaction.py`, seeds 1 to 3 |
| The same for small objects that die as fast as they arrive, on idle links | 1.52; 4.6 | `--mix small --size-mib 256` |
| A new lifecycle rule reads a million objects; also expires them; their undelete. One group, on a busy machine | 35 s; 177 s; 124 s | `benchmarks/lifecycle.py` |
| Fill of blocks and footprint, for 730 MiB in 1,000 uneven buckets through 70 gateways | 92% and 1.42; with three groups, 80% and 1.45 to 1.47 | `benchmarks/block_fill.py` |
| Migration of 1,200 MiB from SeaweedFS into disks of 1.6 times that, on a busy machine | 72 and 95 s; footprint 1.42 | `benchmarks/migration.py --size-mib 1200` |
| A form upload of 256 MiB; `usage` with 5,000 buckets, on a busy machine | 1.6 to 2.0 s, as for a PUT; 0.12 s | [Method](public-delivery.md#cost-to-signed-requests) |
| CPU of all roles per archived GB; per rebuilt GB | 4 to 8 s; 23 to 35 s. The median of six is 0.52 and 0.55 of ad20390's (goal 0.55). | [Method](busy-machines.md#cpu-time-against-021) |
| Part of its grant that a flow reaches at an MTU of 1500 | Four hops at 7.5 Gb/s: 0.97 to 1.00. 1 Gb/s with 2 ms and 0.1% loss: 0.87 to 0.97. | `flow_benchmark flow` |
| 2,280 stub nodes reconcile at once, with 6 and 60 million copies | 5 s; 6 s | `archiver_scale.sh DIR 2400 BLOCKS restart --nodes 2280` |
| `fsck` of 6 million copies on stub nodes, which read nothing | 73 s; [projected](parallel-fsck.md) 10 h for 40 PB | `archiver_scale.sh DIR 2400 BLOCKS fsck full` |
| `fsck --changes` with 3% orphans, 6 and 60 million copies on stub nodes | 27 s; 230 s | `... fsck changes --orphan-fraction 0.03` |

## A rebuild at full size, and slow racks (measured)

| Figure | Value | Command |
|---|---|---|
| A rack of 7 GB among 2,400 nodes, beside 9,150 reads a second; two runs | 1.31 and 1.33 times the bound (goal 1.25: **missed**); 3.30 crossings a byte; read p99 1.2 times | `machines-rebuild.toml` with `stripeline-lab machine lose` |
| Fill of eight fast racks and two slow ones, in a small cluster | 76% and 69% | `benchmarks/slow_racks.py fill` |
| Time to drain a slow rack, over that to rebuild it | 1.06 to 1.11 | `benchmarks/slow_racks.py retire --blocks 1600 --block-kib 1024` |

## Large clusters (measured)

With 2,400 nodes and 300 gateways of eight threads, the idle metadata writer's main thread is 8.6% busy (goal 10%).

`archive plan` for 18 million blocks takes 17 to 24 s (goal 60 s; `benchmarks/archiver_scale.sh DIRECTORY 2400 18000000 plan`, stub nodes, three runs).

## A year of deletes (modelled)

`stripeline simulate scenarios/timeline/NAME.toml`, with default settings; means of the last 61 days.

| Scenario | Footprint of archived data | Bytes between racks per deleted byte | Missed windows |
|---|---|---|---|
| photos-and-videos | 1.48 | 1.5 | 0 |
| small-objects | 1.77 | 1.6 | 0 |

Against 21 days on 48 real nodes (`benchmarks/timeline_check.py`), the model's footprint is within 1.1% and its traffic within 6.2%.
