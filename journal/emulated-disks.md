# The released product on emulated hard disks

## Problem

Every earlier lab figure had its data in memory. The disk work needed a starting point: 683996b on the disk model of
`docs/lab.md`, before any change to the product.

## Figures

Seed 31, one run each, on 32 cores at a load average of 30 to 200 from other work. 683996b knows none of the new
configuration keys, and has one disk per node, so lab-disk-bound ran with twice the nodes and the same 72 disks.

```sh
OLD="--binary OLD/stripeline --omit pack_objects,disk_share,disk_access_ms,disk_mbyte_s,link_aware --seed 31"
stripeline-lab run scenarios/lab-hard-disks.toml $OLD --report hard-disks.json
stripeline-lab run scenarios/lab-disk-bound.toml $OLD --report disk-bound.json \
    --set racks.0.disks_per_node=1 --set racks.0.nodes_per_rack=6 \
    --set racks.1.disks_per_node=1 --set racks.1.nodes_per_rack=6
```

| lab-hard-disks | 683996b |
|---|---|
| Time, and its ratio to `bound_s` | 120.2 s, 2.15 |
| Read p99 before / during / after | 92 / 376 / 91 ms |
| Accesses for a customer read | 4.84 |
| `disk_read_ratio` | 4.32 |
| `disk_peak_ratio` | 2.0, a disk that is never idle for 5 s |
| `cap_peak_ratio`; violations | 0.983; none |

That version sets no I/O priority for customers, so the last two disk figures count their reads as archival, about 0.2 of the 4.32.

**lab-disk-bound did not finish.** It was stopped after 19.6 minutes with 2.7 of 12 GiB archived and 2,554 aborted attempts.
The last ones all say "the task did not finish in time". The probable cause: admission knows only the links, which are ample, so it starts
more work than the disks can finish before the tasks' deadlines, and each abort discards the disk time already spent.
The estimate of 2.7 times `disk_bound_s`, from the bytes read, was wrong by more than an order of magnitude.

## A mistake in the lab

A `rollback` snapshot held hard links to the pieces, which was right while pieces were immutable. With open blocks the
snapshot grew with every append, so the fault would never have shortened a replica. It now keeps each file's last cell and length.

## The keys of a report

| Key | Meaning |
|---|---|
| `disk_bound_s`, `disk_bound_ratio` | 1.4 x `archived_bytes` / the sum of `disk_share` x transfer rate. All `disk_` keys need emulated disks. |
| `disk_peak_ratio`, `disk_busiest_mean_share_use` | Largest archival disk time / `disk_share`, in 5 s windows and over the job |
| `disk_read_ratio`, `disk_accesses_per_read`, `disk_classes` | Bytes that archival read / `archived_bytes`; accesses per customer read before archival; load by class |
| `disk_emulator_lag_p99_ms` | Several milliseconds mean that the machine was too busy |
