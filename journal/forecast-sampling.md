# Forecasting a whole night from a sample

## Problem

`archive plan` looked up every selected block and ran all of them through the model, at 40 to 60 µs a block. Its client gave up after
30 s, at 300,000 blocks, and the abandoned forecast blocked the next one. A night has 18 million blocks.

## How the model's time depends on the batch's size

Modelled seconds per million blocks, without faults. The scenarios are those of `scenarios/model-*.toml`; *mixed* has 120 racks of 20 nodes and
blocks of 1 to 64 MiB, and *few* has 7 racks.

| Scenario | 100,000 blocks | 200,000 | 2 million | 18 million |
|---|---|---|---|---|
| one-uplink-three-rack | 857 | 843 | | 832 |
| one-uplink-two-rack | 1,430 | 1,383 | 1,354 | 1,359 |
| four-uplinks-two-rack | 479 | 461 | 399 | |
| julebrook | 269 | 257 | 244 | |
| mixed | 310 | 282 | 275 | |
| headroom, 250 racks | 1,288 | 966 | 825 | |

A sample errs in two ways. It has a whole tail for a fraction of the work: 16% in four-uplinks-two-rack. And it groups worse: 2.35
crossings a stripe against 2.05 on 250 racks.

## Options

| Option | Worst error against 2 million blocks |
|---|---|
| Scale the time of 200,000 blocks | +17% |
| Take the slope between 100,000 and 200,000 blocks | -22% on 250 racks, where the slope includes better grouping |
| Group a large sample and use the solver's makespan, with no flow model | +99% on mixed, whose sampled node links are noisy. Grouping 2 million blocks took up to 38 s. |
| Count the tail once, and grow the sample with the rack pairs | Chosen; see below |

The tail is taken as the longest attempt, but never so long that the busiest link would be over 97% used. The sample has 12 x racks² blocks,
at least 200,000. A layout that needs rack triples will need a larger one. Small samples do not work: 6,000 blocks on 13 racks with
two-rack placement were 15% too slow.

## Result

`forecast_benchmark SCENARIO --cold-size SIZE`, one seed each. The two rows marked * are compared with `simulate`, which also knows the sizes of reads.

| Scenario | Blocks | Sample, s | Full model, s | Error | CPU seconds: sample; full |
|---|---|---|---|---|---|
| one-uplink-three-rack * | 18 million | 14,858 | 14,976 | -0.8% | 16; 670 |
| one-uplink-two-rack * | 18 million | 23,564 | 24,462 | -3.7% | 18; 764 |
| four-uplinks-two-rack | 18 million | 6,956 | 7,266 | -4.3% | 17; 657 |
| julebrook | 18 million | 4,515 | 4,420 | +2.1% | 20; 1,057 |
| mixed | 18 million | 4,877 | 4,958 | -1.6% | 13; 858 |
| four-uplinks-fixed-stripes | 2 million | 2,195 | 2,229 | -1.5% | 16; 93 |
| old-racks-busy | 2 million | 8,606 | 8,617 | -0.1% | 17; 116 |
| few | 2 million | 14,693 | 14,704 | -0.1% | 12; 82 |
| headroom | 2 million | 1,711 | 1,643 | +4.2% | 69; 167 |

The constants were chosen on these scenarios at up to 2 million blocks. This is the error of sampling, not that of the model.

## Selection

The metadata service scans its write-order index, but looks up only the blocks whose sample key is below the requested fraction. Four pages are in flight.
The first version made one pass and lowered the fraction as the count grew, which takes 200,000 x (1 + ln 90) = 1.1 million lookups for a night.
Now a first pass estimates the count from 4,000 blocks, and a second one looks up only the final sample.

Measured with the real archiver and five metas, 2,400 stub nodes and metadata on tmpfs, on 32 cores that other work kept at a load of 50 or more:

| Blocks | Selection | `archive plan` | Error of the count |
|---|---|---|---|
| 2 million | One pass | 20 s | -0.01% |
| 18 million | One pass | 73, 78 and 87 s | -0.07% |
| 18 million | Two passes | The selection alone, at a load of 125 to 150 and with no stub running: 31, 33 and 34 s. With the model's 16 s, 50 s was projected, wrongly; see below. | Not measured |

The slowest of about 400 `archive status` commands during each one-pass night took 0.25 to 0.34 s, against about 0.1 s before. After a client was killed, the next
forecast was answered in 2.1 to 2.4 s. With 18 million blocks and stubs, the metas used 7 cores even without a forecast, for a cause that was not identified.

### End to end

At e98ca48, on 32 cores that ran nothing else: five metas on one ext4 disk, one archiver, and 2,400 stub nodes without customer load.
`archiver_benchmark load --nodes 2400 --blocks 18000000` took 302 s, and `archiver_benchmark restart` with a long `--settle-seconds` held the stubs.
The first `archive plan --older-than 0s --window 6h` began 15 s after the stubs were started.

| Run | `archive plan` | Error of the count | Forecast |
|---|---|---|---|
| First | 77.5 s | -0.02% | 3,935 s |
| Second | 65.6 s | -0.02% | 3,975 s |

**The goal of one minute is missed.** There was no time for a third run, and selection and model were not timed separately. The load average was
20 to 21 after each run, far more than a forecast explains. Compaction after the bulk load is a guess; the metas' 7 cores above may have the same
cause. Next, profile the metas, and repeat on a database that has settled.

## Cancellation

An RPC handler is not told that its client has gone. So the client polls with a random ID, and a forecast that nobody polls for 2 s stops.

## The sample in use

The sample has 200,000 blocks; with over 129 racks, 12 x racks², up to a million. Forecasts run in turn, and one ends with its command.

### Skipping between the sample's runs

Both passes still read all 18 million index entries to keep 1% of them. A page now seeks from one run of the sample to the next.
**Question for one idle machine of 32 cores:** does that bring a night's forecast under a minute?

`archiver_scale.sh DIRECTORY 2400 18000000 plan`, with the metas and the archiver restarted on the other build between runs:

| | In order, s |
|---|---|
| With the seeks | 23.8, 23.7, 17.3 |
| ba77f136, without them | 77.3, 25.5 |

Both forecast 3,934 s, and count the blocks to within 0.03%. **The goal is met.** Much of the earlier miss was probably a database that had not settled after its bulk load: the second old run was
under a minute too, and all runs grew faster as the load average fell from 19 to 11. So the seeks gain between 2 and 50 s, which these few runs do not narrow down.
