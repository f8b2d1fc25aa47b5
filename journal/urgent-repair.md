# Urgent repair uses the links

## Problem

Repair had a fifth of each link, whatever else used it, and reached about half of that. A rack of 670 TB projected to six days, while archival's share was idle 18 hours a day.

## The share

| Option | Why not |
|---|---|
| A higher fixed share | Compaction never ends, so it would hold that share day and night, beside archival and customers |
| Two ledgers, for urgent and other work | Each needs the other's rates, and a drain would keep its fifth while a block has one replica |
| One share for all links, raised while anything is degraded | One stripe that cannot be repaired raises compaction everywhere |
| **Raise only the links that an urgent plan waits for or uses** | Chosen. Less urgent work on such a link gets what the urgent plans leave. |

Such a link offers 80% of its rate less customers and archival's grants, between 0.2 and 0.5. Archival counts only the first 0.2 as load. If each yielded to the other,
whichever came first would keep the link. Archival has its own ledger and ports, so its cap is untouched. Disks stay at 0.2.

A `repair_share` in the file caps both. No version of `init` wrote one, but the changelog of 0.2.0 told operators to, so this one tells them to remove it.

## Admission

- The plans on the link with the longest backlog start first, since that link decides the end.
- Prices follow the blocks that are queued on a link, not the number of flows: a flow of a rack's rebuild carries up to three.
- Lookups, opens, commits and aborts are batched, 32 or 64 to a request.
- Choosing 2,048 waiting steps again every 2 s kept the leader's event loop busy (a flat profile of lookups and plans, not timed by itself). That now happens 200 times a second at most, or when a node changes.

## A rack that dies during a job

No replica's repair is skipped because a job has selected its block. Skipping those whose stripe is in flight would be safe, but they are 500 of a night's 1.8 million stripes,
and the commit of a stripe already cancels the copies of its blocks. A repair does not abort the stripe, whose commit checks contents and not versions.

`lab-rack-loss` (one run, 90 nodes on emulated disks, `repair_delay` 1 s): 2.2 GB of replicas and pieces were rebuilt in 15.5 s beside the job, against a bound of 9.0 s. Archival's peak was 0.98 of its cap,
read p99 1.35 times its earlier value, and no promise was broken. The job took 63 s, 3.5 times its bound without the loss; there is no run at a fifth to compare with.

## Where a rack's rebuild goes

All at 783aaca0. The bound is 3.4 crossings a byte over the sum of the caps; headers and pacing add 13%.

| | 2,400 real nodes on 60 machines | 2,400 stubs | `lab-rebuild`, 64 real nodes |
|---|---|---|---|
| Setting | `repair_share` 0.04, so that links bind; 9,150 reads a second | Default share, no reads; with and without slow racks | Default share; reads take 20 to 30% of 30 Mb/s uplinks |
| Runs; rebuilt | 1; 11.9 GB in about 370 stripes | 6; 320 and 400 GB | 2; 150 and 180 MB |
| Time / bound | 33.5 / 16.7 s = **2.0** | **1.27 to 1.29** | **2.4** |
| Crossings a byte | 3.34 | 3.33 to 3.34 | 3.26 to 3.30 |
| 50% / 90% / all files | 15.7 / 25.5 / 33.5 s | 24 / 42 / 47 s | 31 / 51 / 54 s and 25 / 40 / 43 s |
| Mean use of the caps | 0.49 | 0.77, payload | 0.43 |
| Read p99, against the archived cluster without a loss | 103 / 56 ms = **1.8** | | 119 / 64 and 124 / 63 ms = **1.9** |

The goals were 1.25 (0.2.1: 3.2) and 1.5. Both are **missed** on real nodes. Processor and disk time were not broken down.

- **The tail.** On the 60 machines, the last tenth took a quarter of the time. Six stripes a rack are few: the busiest uplink carried 20.5 s at its cap and the median 17.5 s, so no schedule could beat 1.39.
  Stripes finished by margin, worst first, which leaves each rank few plans to choose from. A lost node (18 stripes) took 1.6 s at 3.62 crossings, with no change of p99.
- **Reads, probably.** In the lab, use of the caps is 0.85 of one half, which is what a flow earns in the pacer's queued mode. Archival was 2.4 times its bound there too. I did not confirm the mode.
- **p99** includes the reads that must decode, which cost ten times as much until their piece is rebuilt. With 4% of each link, repair's own traffic can explain little of the 1.8. The lab's control at a fifth timed out.

Only the sum of the changes was measured. An earlier stub run on an overloaded machine, before the backlog order and the planner's new decodes, took 1.56 times the bound at 3.95 crossings and the same use of the caps.
Another lab run with the default share timed out in its final check, and is not in the table.

## The rebuild at the default share

The first run at the default share (af7c7f7b, `machines-full-size`, 10.2 GB in 670 stripes) took **5.1 times** its bound. Fast uplinks carried 53% of their caps for 16 s. The other 31 s were a tail: one slow rack received 240 MB, three
times as much as any other, and the last two repairs ended while a machine with 64% of its processor time stolen also delayed its gateway's reads. That led to three changes.

| Cause | Change | By itself |
|---|---|---|
| A flow entered the queued mode, at half its rate, after any second below that: a wait for its input, or a lower rate at its start. A queued second is itself below it, so the flow stayed there. And repair flows never caught up after a pause. | Only the time lost to unacknowledged bytes counts. Flows catch up, except for a second after the queued mode. | Nothing in `lab-rebuild`, whose round trips are short: 1.56 to 1.65 without reads, 2.02 to 2.12 with them. The next change was in that build, and has no slow rack to act on there. |
| Prices equalized the links' backlogs. The first plans so filled slow uplinks by choice, and later ones had no way around them. Repair also ignored slow machines. | Slow uplinks cost four times their backlog, and a rack's price follows its measured lateness, as in a job. The model and the leader share that code. | Not separated |
| A decode needs eight or more uplinks at once. With three transfers on a link, the links averaged 63% of their caps. | Six | `lab-rebuild` without reads: 1.65 to **1.36**; twelve gave 1.42. With reads, 1.75 beside 2.27 for af7c7f7b; nine gave 2.06. |

Each lab figure is one run on a machine with a load average of 60 to 80. Two further runs are left out, because their metadata writer stalled for over 10 s; the cause was not found. With reads, that scenario cannot reach its bound:
decoded reads take 40% of each uplink, so repair is offered at most 40%, not 50%. Its read p99 was 157 to 164 ms with the changes, and 101 and 304 ms without.

**Question for 66 machines:** what do the three gain on 2,400 nodes, with over 800 stripes in each lost rack? `scenarios/machines-rebuild.toml`, on one cluster that restarted with the other build between losses.
The old build is 7242a2a3 without the three changes. 13% of the processor time was stolen, and over half on the worst machine.

| A lost rack, beside 9,150 reads a second | New | Old | New |
|---|---|---|---|
| Rebuilt | 6.4 GB | 6.5 GB | 7.1 GB |
| Time / the report's bound, s | 30.6 / 23.1 | 35.1 / 23.5 | 35.2 / 25.8 |
| Ratio; the same without the racks lost earlier, which the report counts | **1.33** | 1.49; 1.46 | 1.37; **1.31** |
| Crossings a byte | 3.30 | 3.30 | 3.30 |
| 50% / 90% / all files, s | 16.3 / 27.9 / 30.6 | 17.8 / 30.6 / 35.1 | 18.9 / 32.1 / 35.2 |
| Mean use of the caps, on the wire | 0.74 | 0.65 | 0.72 |
| Racks' processors: computing / stolen | 15% / 14% | 14% / 13% | 15% / 13% |
| Read p99 before / during, ms | 66 / 82 | 68 / 82 | 68 / 83 |

I expected the pacer to double the rate. The gain is 10%, and the old build was far from the 2.0 and 5.1 of the small rebuilds: those measured their tails. Read p99 rises **1.2 times**, within its goal.

**What stands between 1.32 and the goal of 1.25.** Headers and pacing allow 1.10 at these crossings. There is no tail left, and the fast uplinks carry 75 to 82% of their caps from the first second to the last. Their loads differ:
in the last run the busiest sent 588 MB, 30.2 s at its cap, the median 550 MB and the five lightest 261 to 424 MB. So the busiest link was full 86% of the time. A decode reads ten of eleven remaining pieces, which leaves the planner almost no choice of senders.
