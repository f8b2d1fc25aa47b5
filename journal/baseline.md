# The baseline

`e926af89d5db5968bbbeee5affaefdf6d0d9328b`, "Baseline: archive a live, shaped cluster through parity
chains", is the version that later ones are measured against. The main job first ran over forty commits
earlier; this is the commit at which the demo and the three lab scenarios were checked. It already has
repair and a first round of tuning, so the gains below understate those of the other entries.

## Its lab figures

| Scenario | Machine | Archived | Time | / bound | Crossings | Cap peak | Footprint | Read p99 before / during / after, ms |
|---|---|---|---|---|---|---|---|---|
| lab-three-rack, seed 101 | 16 cores | 99.98% | 69.0 s | 1.23 | 2.03 | 0.949 | 1.411 | 19 / 31 / 19 |
| lab-two-rack, seed 101 | 16 cores | 99.98% | 78.1 s | 1.42 | 3.33 | 0.931 | 1.422 | 27 / 55 / 26 |
| lab-fixed-stripes, seed 1 | 8 cores | 99.85% | 88.0 s | 1.39 | 9.32 | 0.913 | 1.411 | 21 / 71 / 21 |

No run had a wrong read or a violation. With `--no-pacing`, a later commit's lab-fixed-stripes reports a cap
peak of 3.3 and 33 violations.

## Against 69eedfe

Alternating runs on an otherwise idle 32-core machine, the two scenarios side by side on 16 cores each, seeds
101, 102 and 103. Each commit ran its own lab; the baseline's runs the nodes at a lower priority.

| Scenario | Commit | Time, s | Read p99 during / before |
|---|---|---|---|
| lab-three-rack | baseline | 69.0, 73.4, 72.3 | 1.63, 1.40, 1.44 |
| | 69eedfe | 66.9, 67.5, 66.9 | 1.18, 1.25, 1.21 |
| lab-two-rack | baseline | 78.1, 77.0, 74.6 | 2.05, 1.25, 1.59 |
| | 69eedfe | 74.9, 74.6, 70.2 | 1.40, 0.92, 1.35 |

Three-rack gained 7%, more than the baseline's range. Two-rack gained 3%, which is inside that range. CPU time
did not change measurably. The baseline's first run waited for host CPUs, which may have raised its p99.

## A wrong reading

On 8 cores, a commit just before the baseline took 3.6 times the bound on lab-three-rack at `--scale 0.8`, with
a p99 of 440 ms. That looked like a scheduler fault and was CPU: nodes, gateways and metas together filled the
machine, leases expired and attempts were aborted. It led to the low-priority archival loop and to reused flow
connections (`pacing.md`). Full-size lab timings need more than 8 cores.

## Against df82029

The same method, seeds 201 to 203, with fixed-stripes and node-bound as a second pair. The times are in
`docs/performance.md` of that commit. Median time against the baseline's: three-rack 0.95, two-rack 0.89, fixed-stripes 0.96 and node-bound
0.64; no ranges overlap. Read p99 during the job fell from 24-79 ms to 17-26 ms on the first three, and from 12-14 ms to
8-9 ms on node-bound. The two racks' runs together cost 8-16% more CPU time, for a reason that was not measured. The
baseline's first run again waited for host CPUs.

The comparison strategies were first run on three cores each, five at a time. Their read p99 was 15 s and one run had 255
timeouts, so those runs measured the machine and were dropped. On four cores `archpipe` took 194 and 209 s on fixed-stripes,
and on eight 152 s; only the last is published. That is why the modelled ratios are called the fairer ones.

## a0108ad against 683996b

Alternating runs on an otherwise idle 32-core machine, the three scenarios side by side, seeds 7301 to 7303. Both binaries ran in
the lab of a0108ad; 683996b with `--omit pack_objects,disk_share,disk_access_ms,disk_mbyte_s,link_aware`. No run had a violation,
a failed read or a wrong read.

| Scenario | Commit | Time, s | / uplink bound | Read p99 before, ms | During | After |
|---|---|---|---|---|---|---|
| lab-three-rack | 683996b | 65.8, 65.6, 65.4 | 1.18, 1.17, 1.17 | 15.9, 16.5, 15.0 | 18.2, 18.0, 18.2 | 16.9, 17.5, 16.7 |
| | a0108ad | 67.7, 66.7, 67.8 | 1.21, 1.19, 1.21 | 17.3, 16.0, 16.5 | 19.3, 18.6, 29.3 | 15.6, 17.7, 17.3 |
| lab-two-rack | 683996b | 67.1, 71.5, 66.7 | 1.27, 1.28, 1.26 | 22.4, 19.2, 21.5 | 24.2, 20.7, 25.0 | 20.8, 19.0, 25.8 |
| | a0108ad | 54.9, 63.5, 61.7 | 1.04, 1.14, 1.17 | 22.0, 18.4, 22.3 | 28.2, 21.9, 37.7 | 23.7, 20.3, 32.4 |
| lab-hard-disks | 683996b | 100.4, 116.3, 111.6 | 1.80, 2.08, 2.00 | 93.9, 92.0, 88.7 | 342, 365, 382 | 91.3, 87.5, 90.4 |
| | a0108ad | 77.6, 77.4, 77.8 | 1.39, 1.39, 1.39 | 29.0, 28.5, 29.6 | 34.6, 34.6, 59.2 | 31.0, 32.1, 31.0 |

Three-rack lost 3%, and the ranges do not overlap. The third run of a0108ad waited 171 s for host CPUs, against 3 to 15 s for the
others, which may have raised its p99.

## a84860f against 683996b

The same method, seeds 7401 to 7403; lab-faults and lab-disk-bound with `--quick`. 683996b refused their topology files, which
have `meta.quarantine` and `nodes.disks`, so its lab-few-racks ran alone, and its p99 is not comparable. The runs of a84860f
waited 182 to 365 s for host CPUs. No run had a violation, a failed request or a wrong read.

| Scenario | Commit | Time, s | Bound, s | Read p99 during, ms | Slowest read, s |
|---|---|---|---|---|---|
| lab-few-racks | 683996b | Cancelled at 100, with 22, 23 and 24% archived | 19.0 | 4.7, 5.1, 4.8 | Under 0.1 |
| | a84860f | 32.4, 31.5, 31.6 | 19.0 | 28.6, 18.8, 20.7 | Under 0.1 |
| lab-faults | a84860f | 120.9, 111.5, 123.6 | 61.4 | 65, 60, 64 | 6.3, 3.1, 2.0 |
| lab-disk-bound | a84860f | 102.0, 94.5, 95.6 | 40.4 (disks) | 43, 35, 34 | About 0.1 |

## Version 0.1.0

`git show 683996b:docs/performance.md` has all its figures. These are the ones that later work is compared with; seeds 301 to 303
on 16 idle cores, alternating with the baseline.

| Scenario | Time, s | / bound | Baseline, s | Read p99 during / before |
|---|---|---|---|---|
| lab-three-rack | 65.5, 65.5, 65.6 | 1.17 | 68.8, 71.5, 72.8 | 1.16, 1.10, 1.03 |
| lab-two-rack | 71.1, 67.7, 71.8 | 1.24 to 1.28 | 82.6, 75.0, 82.9 | 1.26, 1.20, 1.03 |
| lab-fixed-stripes | 83.7, 82.6, 81.9 | 1.30 to 1.32 | 86.8, 87.2, 86.0 | |
| lab-node-bound | 68.7 (short of host CPU), 48.9, 45.1 | | 76.1, 64.4, 75.5 | |
| lab-faults, ten seeds on eight cores each | 131 to 175 | | | |
| lab-thousand-nodes without faults, 32 cores | 67.4, 68.1, 64.8 | 1.39 to 1.46 | | |

In lab-three-rack the time above the bound was headers, TLS and acknowledgements (7.5%), the reserve that keeps each second under the cap
(4.7%), capacity between plans (2.5%), and the start and end (2.5%). An archiver failover stopped transfers for 8 s. The modelled
nights took 4.06 h (one-uplink-three-rack), 9.35 h (one-uplink-two-rack), 2.54 h (four-uplinks-two-rack), 5.66 h
(four-uplinks-fixed-stripes) and 4.18 h (headroom).

## a830dcc against 683996b and the baseline

lab-three-rack with `--quick`, seeds 8201 to 8203, on an otherwise idle 32-core machine. The two older commits ran side by side, in turn
with a830dcc, and each turn had one or two other scenarios beside it.

| Commit | Time, s | Read p99 during, ms |
|---|---|---|
| Baseline | 74.2, 69.8, 75.7 | 59, 26, 29 |
| 683996b | 66.1, 65.6, 65.5 | 22, 18, 20 |
| a830dcc | 70.3, 70.6, 69.4 | 18, 18, 18 |

a830dcc had lost 7% against 683996b, which the model did not show. It had a smaller price margin and sent more rate changes to slow racks; both
were changed afterwards. An attempt to separate the causes lost 1,322 CPU seconds to the host, and all three variants took 85 s.

The single runs under "Other scenarios" in `docs/performance.md` are from these turns, except lab-small-objects (6109754, alone) and
lab-disk-faults (429a171, 137 s, with 582 CPU seconds lost). Its S3 table is from a busy machine, with fewer objects and requests than the default.

## An idle machine is not always quiet

Three pairs of lab-photos and lab-real-night on d4f6d73, seeds 8101 to 8103, with no other work on the machine:

| CPU seconds lost to the host | lab-photos, s | Its read p99, ms | lab-real-night, s |
|---|---|---|---|
| 50 | 69.9 | 12 | 122 |
| 2,178 | 72.7 | 58 | 133 |
| 5,443 | 118.6 | 683 | 265; stopped before its check ended |

## a4f0b3b and fea1196 against 683996b

Seeds 41981, 52001 and 52002 on an otherwise idle 32-core machine, two or three runs at a time. The first seed of lab-real-night, lab-three-rack
and lab-two-rack ran through `make figures`, on the commit before a4f0b3b, which only renames variables. The others ran through `sweep`. Runs
used `--quick`, except lab-few-racks and the new version's first seed; lab-faults and 683996b always did. No run had a violation, a
failed request or a wrong read. The turns of a4f0b3b lost at most 28 CPU seconds to the host, and those of fea1196 35 to 130.

| Scenario | Commit | Time, s | Read p99 during, ms |
|---|---|---|---|
| lab-three-rack | 683996b | 65.8, 65.7, 65.5 | 18, 19, 19 |
| | a4f0b3b | 67.0, 68.6, 71.0 | 19, 21, 45 |
| lab-two-rack | 683996b | 66.5, 72.7, 71.7 | 23, 33, 24 |
| | a4f0b3b | 54.7, 62.8, 59.5 | 24, 36, 28 |
| lab-real-night | a4f0b3b | 135.2, 144.7, 120.3 | 127, 57, 57 |
| | fea1196 | 123.3, 122.0, 118.6 | 46, 47, 46 |
| lab-faults | a4f0b3b | 106.9, 115.2, 116.1 | 49, 52, 56 |
| | fea1196 | 119.0, 116.1, 113.7 | 48, 51, 53 |

- lab-three-rack is 2 to 8% slower than at 683996b, and the cause is not known. The new version ran beside heavier scenarios than the old one
  did. lab-two-rack is 14 to 18% faster.
- fea1196 returns to a packer per event loop, and gives archival flows behind uploads a minimum rate. PUT p99 in lab-real-night fell from
  3.5-4.5 s to 1.2-1.7 s. At a4f0b3b one fault of seed 41981 had a read p99 of 1,363 ms; it did not recur and was not explained.
- The other rows of `docs/performance.md`'s first table are from a4f0b3b. They have no uploads during the job, but fea1196 also changes how
  lab-photos' objects are packed while they load. d4f6d73, with the same packer, took 69.9 s.
- In the first run of lab-hard-disks the clients' own lag had a p99 of 22 ms, so its 68 ms overstates the product's latency. disk_read_ratio was
  2.89 to 2.90 there, and 1.41 in lab-disk-bound; disk_peak_ratio 0.98 to 0.99, and 1.04; disk_accesses_per_read 1.02 to 1.07, and 1.07 to 1.12.
- lab-disk-faults took 88.5 s on seed 41981 at a4f0b3b, with a disk_peak_ratio of 1.104.
- lab-cpu-bound was not repeated on cores of its own after the admission limit changed (fd3e1d8). One run on shared cores had a read p99 of 910 ms.
- The modelled nights are seed 8302 at 5cbffb5.

## 9d7c9e0 against 683996b

lab-three-rack with `--quick`, alone on 32 cores, alternating, seeds 9201 to 9203: 65.7, 65.4 and 65.6 s for 683996b, and 66.2, 66.1 and 66.4 s for 9d7c9e0.
Read p99 was 17 ms in all. The published lab-real-night and lab-faults are from the same commit and seeds, on 16 cores each. The other five headline scenarios
ran on 78715db, three at a time.

## Figures of 0.1.0 and 0.2.0 that were not measured again

These are from development versions of 0.2.0, except lab-cpu-bound (b4e7c6e). A dagger (†) marks a figure from 0.1.0.

`stripeline-lab run scenarios/NAME.toml`, one seed each unless stated.

| Scenario | Result | Goal |
|---|---|---|
| lab-photos-hard-disks | 1.41 times the bound; read p99 26 ms before and 29 ms during | 1.3: **missed** |
| lab-disk-faults: disks fail, hang and slow down | No failed read; p99 34 ms; 14% longer. Other seeds take 28 to 75% longer in the model. | 15% longer |
| lab-small-objects: 64 KiB objects | 333 MB/s | 430: **missed** |
| lab-popular-bursts | Read p99 rises 1.15 times, and 1.21 times inside bursts | 1.3 |
| lab-request-latency, `--set archive.link_share=0.022` | p99.9: PUT 0.5 s with a frozen node; GET 121 ms and PUT 1.8 s when the metadata writer dies | PUT 1.5 s with a frozen node; GET 200 ms |
| lab-cpu-bound, under `taskset -c 0-3` on an idle machine, three seeds | No aborted attempt; read p99 5 ms before and 70, 68 and 90 ms during. On cores shared with other work, versions before 0.2.0 had 0.1 to 7 s. | Under 1% and 200 ms |

These runs use the lab's [commands for a real cluster](../docs/lab.md#a-cluster-on-separate-machines), and an MTU of 60,000.

| Scenario | Conditions | Result |
|---|---|---|
| machines-thousand-nodes | 1,000 nodes on 66 machines, photos, a partition and a power loss | 1.45 times the bound in two runs (goal 1.4: **missed**). The checker passes. |
| machines-capped-disks | 24 machines, disks capped at 150 requests/s, 16 MiB blocks; not checked | 35 MB/s per disk. Read p99 stays at 42 ms. Nodes use 4.4 CPU seconds per GB. |
| machines-power-loss | 16 machines, 15 outages, one of every machine at once | Nothing acknowledged is lost and no answer is wrong in 174,000 requests |
| machines-uploads | 18 machines, one metadata group | 25,400 PUTs/s of 4 KiB. 10,300 of 64 KiB beside a job (goal 20,000: **missed**). |

| Figure | Value | Command |
|---|---|---|
| Node memory under 10 chains of 4 and 512 MiB; under 100 | 48 and 55 MiB; 183 MiB | `flow_benchmark backlog` |
| PUT p99 while one disk of 20 hangs, after 5 s | 36 ms | `benchmarks/hung_disk.py` |
| Return to 90% of the goodput after a 10 s pause under 3,000 retrying clients, four cores | Gateway: 1 s. Metadata: 4 s. | `benchmarks/overload.py` |
| Simulated fault schedules with the real roles | 13,983 without a violation | `pytest tests/simulation`, with `STRIPELINE_SIMULATION_SEED_COUNT` |
| Node restart with 500,000 pieces† | 3.4 s; 11 to 14 s with a cold cache | `restart_benchmark` |
