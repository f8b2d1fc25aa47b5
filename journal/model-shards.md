# A night of 75 million blocks in the model

## Problem

`scenarios/model-headroom.toml` has 7.45 million stripes on 10,000 nodes, and must run in ten minutes: 80 µs a stripe. The model refused
more than 40 million blocks. The repository's copy of the scenario had blocks of 256 MiB and a window of six hours, which hid that;
it now has 64 MiB and 4.5 h. An eighth of the night took 737 CPU seconds on a busy machine, or 790 µs a stripe. The
nights of 1.2 PB took 8 to 14 minutes.

The profile is flat and bound by memory access. Each transfer takes part in 30 rounds, and each round visits its links about eight times.

| Part | Share |
|---|---|
| `SpeedSolver` | 20% |
| The rest of a round (`LowerRates`, `BeginRound`, reservations, pending increases) | 20% |
| `PlanFitter` | 8% |
| `ComputeSlowPieceTarget`, a pass over all racks for each rerouted parity | 6% |
| Planner, prices, the model's own events and the recorder | no function above 2.2% |

The 6% are gone: the value is computed once a round. That is the profile's figure; the machine was too noisy to time it.

## Options

| Option | Result |
|---|---|
| Tune one thread | It needs a factor of ten from a flat profile. [Earlier work](model.md#admission-at-10000-nodes) got 1.7. Not tried |
| Fewer rounds | Half the CPU time for [2% of the night](scheduler-design.md), and no longer the product's scheduler. Not tried |
| Extrapolate a sample, as `archive plan` does | Checks the promises of 1% of the stripes, and has no faults. Not tried |
| Consecutive segments on threads | A segment's start time is unknown until its predecessors have run, so faults would be misplaced. Each segment also waits for its slow racks, so old-racks-busy would lose what the fast racks archive within the window. Not built |
| Threads with a part of each link's rate | Transfers get as many times slower, and control reserves and allowances grow in proportion. Not built |
| **Shards that share the cluster in time** | Kept |

Of n shards, each has every n-th ten of the blocks and that part of each disk, but full link rates. It runs through the whole scenario with
the times of faults, bursts and the window divided by n. The night's time is the sum of theirs. Every stripe is still planned,
granted, metered against the caps and validated. The count depends only on the scenario: at most 16, each with at least 2 million blocks and 1.5 for each triple of racks.

## Results

Single runs of 9bfc496f on a quiet machine with 32 cores. The four smaller nights ran at the same time.

| Night | Shards | Wall, s | CPU, s | Memory, GB | Modelled, s | Unsharded, s |
|---|---|---|---|---|---|---|
| headroom | 16 | 384 | 5,415 | 6.6 | 15,631; the window is 16,200 | not run to its end |
| julebrook | 8 | 154 | 1,147 | 1.9 | 4,474 | 4,448 |
| one-uplink-three-rack | 8 | 131 | 945 | 1.5 | 14,988 | about 14,800, in version 0.2.0 |
| one-uplink-two-rack | 8 | 172 | 1,220 | 1.4 | 24,139 | about 24,100, in 0.2.0 |
| old-racks-busy | 4 | 179 | 646 | 0.7 | 38,831; 97.2% in the window | about 38,500 and 97%, in 0.2.0 |

The gain is in wall time only: with fewer than ten cores, model-headroom still takes over ten minutes.

The model also charged 3 µs of planning for every block before the first stripe, and again after a failover: 450 s of this night. A job
[waits only for its first segment](archiver-scale.md#first-stripe), about 12 s with 18 million blocks, so the charge now ends at 2 million blocks.
Sixteen shards still pay 200 s. With the old charge the night would take about 15,880 s, so meeting the window does not depend on this.

## What shards distort

- **Layouts.** Fewer blocks group worse. One shard of model-headroom, before the change of the planning time:

  | Shards | Night, s | Crossings | Racks a stripe | Without a rack margin | CPU, s, on a busy machine |
  |---|---|---|---|---|---|
  | 8 | 16,135 | 2.07 | 7.3 | 0% | 737 |
  | 12 | 16,205 | 2.08 | 7.5 | 0% | 477 |
  | 16 | 16,072 | 2.03 | 7.0 | 30% | 377 |

  Twelve shards miss the window by 5 s, and would save 300 s with the new planning time. Sixteen gave up the margin until sparse batches got
  one (28ddd7ee). At bd18622e one of 16 shards keeps it for every stripe, with 2.03 crossings, and gives a night of 15,537 s in 376 CPU seconds.
  A real job also groups each metadata group by itself.
  Julebrook hardly changes: 2.20 crossings against 2.18, and 6.36 racks against 6.40.
- **Faults** are n times shorter and happen n times. Julebrook has 37,709 failed attempts against 4,454, and a partition of 600 s counts as a short outage in 16 shards.
- **Tails.** A batch of 12,000 blocks takes 19% longer in three shards, which is why small batches have one.
- `time_breakdown` is that of the first shard, stretched to the whole night.

`--shards 1` avoids all of these.
