# The last percent on equal blocks

## Problem

On a quiet machine lab-three-rack took 67.7 s, against 65.6 s for 683996b ([baseline](baseline.md)). The goal is 64.3 s,
1.15 times the uplink bound.

## Where the time went

Uplink use per 100 ms, from the lab's `traffic.npz`. The wire bytes were the same, 60.8 against 60.9 s at the cap, so neither
the piece format, the plans nor control messages were the cause.

| | 683996b | d4f6d73 |
|---|---|---|
| First task sent | 0.4 s | 0.7 s |
| Mean use of the fast uplinks' caps in the steady state | 0.945 | 0.927 |
| Lost in the tail | About 0.6 s | About 0.6 s |

The first column is from the quiet periods of one run on a busy machine. The later start is planning: the prices take
0.2 s, and the local search took 0.1 s to find no gain.

The model shows the steady loss too. As fractions of the uplinks' budgets: allowances take 0.016, and the solver fills 0.977.
Ignoring small changes leaves 0.967, and handovers 0.957.

## Options

Model, elapsed / bound, 3 to 6 seeds. 683996b has 1.180 (one seed) and d4f6d73 1.191. The branch `experiment/rate-changes`
has the second table's designs behind environment variables.

| Kept | Alone | Without it, the others applied |
|---|---|---|
| 60 rounds in a transfer's life if there are few transfers | 1.186 | +0.005 |
| Look for a transfer once 4% of a link is unreserved, not 10%. Flows to slow racks need about 4% of a fast uplink. | | +0.004, and 21 rate changes a stripe for 14 |
| Ignore a change by the flows that it would message, not by all flows | 1.187, with half the final threshold | +0.003 |
| **Together** | **1.175** | |

Skipping the local search near the bound saves a further 0.1 s, which the model does not count.

| Not kept | three-rack | 1,000 nodes | Why |
|---|---|---|---|
| Lower a rate only once the successor's predecessors have ended | 1.191 | 1.359 | No gain; 1,000 nodes had 1.354 |
| Solve again whenever a transfer ends | 1.185 | 1.334 | Twice the messages, and one solve for each stripe |
| The same, with a third of the threshold for changes | 1.178 | 1.329 | Five to seven times the messages |
| Solver weights by remaining time | 1.194 | 1.387 | Generated clusters took 16% longer |
| The ramp of 683996b at the start | 1.197 | | 67.5 against 67.7 s in the lab |
| Half the sample for prices | +0.003 | | Costs more than the 0.1 s that it saves |
| A margin of two blocks in prices, not four | -0.003 | | See below |

**The margin was a wrong guess.** It lets each slow rack take one more stripe, and was committed for its gain in the model. In the
lab the slow uplinks deliver less than modelled, and one of them ended 2.5 s after the fast ones.

**The threshold for changes was a second one.** It was a fixed time for each flow, so a long transfer changed its rates in most rounds.
Long transfers run on slow links, whose control reserve holds few messages, and verification and deletes wait behind them. The model has
no control queue. With both mistakes and the first form of regrouping, a830dcc took 69.4 to 70.6 s on a quiet machine; their parts were
not separated. A change must now also save 1.5% of the transfer's duration. Rate changes to slow racks, per stripe:

| | lab-three-rack | lab-real-night | three-rack, elapsed / bound |
|---|---|---|---|
| The constants of d4f6d73 | 2.1 | 11.9 | 1.193 |
| A fixed time | 2.5 | 19.6 | 1.175 |
| **Also 1.5%** | **0.5** | **5.9** | **1.176** |
| 4% | 0.2 | 1.7 | 1.177 |

At 3% a unit test left a link 18% idle.

## The floor

Headers, TLS and acknowledgements cost 7.3%, the pacing slack 2%, allowances 1.6% and the control reserve 1.25%: 1.126. The
start and the tail add 1.5%, and the slow racks' whole stripes 0.6%. That is 1.15 with handovers that take no time, so the
goal needs fewer acknowledgements or a shorter slack, and not a better schedule. Neither was tried.

On 1,000 nodes the control reserve takes 3.5% and allowances 3.3%, which makes the same floor 1.19 before the 2.03 crossings. No
constant lowered its 1.35 by more than 0.006.

## Slow links

Grouping and the first prices take a link's rate as budget² / (budget + 60 KB/s). Six seeds each:

| Constant, KB/s | lab-two-rack | Generated 107 | 115 | 119 | lab-three-rack |
|---|---|---|---|---|---|
| 0 | 1.155 | 3.38 | 1.61 | 1.76 | 1.175 |
| 30 | 1.136 | 3.14 | 1.57 | 1.78 | |
| **60** | **1.107** | **2.87** | **1.51** | **1.83** | **1.175** |
| 120 | 1.135 | 2.84 | 1.51 | 1.83 | 1.175 |

The same correction in the running prices gained nothing. The margin at grouping that 0fc49fc deleted had this purpose, but
applied to outgoing uplinks only, and so made plans recombine where that loses.

Cluster 107 stays the worst. It has blocks of 4 MiB that exist only behind 2 Mbit/s uplinks, and one stripe holds such an uplink
for 146 s, twice the bound of the whole batch.

Reporting each flow's end by itself, as [scheduler-design.md](scheduler-design.md) proposed for mixed sizes, changes seven of
eleven such clusters by under 2.5% in the model and the others by 3 to 11%. It was not built.

## Long reads

On generated clusters with heavy reads, flows deliver only 70 to 85% of their grants: a read of 128 KiB holds a 15 Mbit/s uplink for 70 ms,
and only flows with one-segment frames [catch up](scheduling.md#catching-up-on-slow-links). The branch `experiment/catch-up` extends that to
two segments. It takes the median of the survey below from 1.71 to 1.61, and generated cluster 112 with 2 GB in the lab from 46.9 to 44.1 s
(one run each on a busy machine; cap peaks 0.92 and 0.96, read p99 147 and 152 ms). It was merged after
[the runs below](#the-last-two-seconds).

## The survey and the nights

`stripeline-lab survey --count 40 --first-seed N`, median and worst:

| Seeds | Before | 5104d61 |
|---|---|---|
| 101 to 140, partly used for tuning | 1.78, 6.0 | 1.75, 4.8 |
| 301 to 340, not seen before | 1.71, 13.1 | 1.69, 15.7 |

In cluster 331, the worst, reads saturate the slow uplinks that hold the only replicas of some blocks. Archival gets a fifth of its cap
there and yields most of that. Without reads it takes 193 s in place of 1,420. The next worst has 3.2.

At 66100a4, seed 21: model-julebrook takes 4,473 s, or 1.375 times its uplink bound; the two-rack night takes 6.20 h with new data and 6.66 h
with placed data. The new data's wire bytes and slack alone need 5.92 h. Simulating model-julebrook took 22 minutes of CPU time on a machine
with a load of 60 to 150. Skipping links with slack in the speed solver, caching target speeds and a branch-free search in the piece
matcher together saved 4% on a short batch, which is within that machine's noise. Twenty rounds in place of 30 would save more, for 0.7% of a
night's time.

## The last two seconds

lab-three-rack still took 67 to 71 s. Side by side on seed 9101, 683996b took 66.7 s, a98780d 69.3 s, and catch-up for two-segment frames 68.0 s.
Runs side by side misled, though: one lab's loading or checker delayed another's start or end by up to a second. Alone, seeds 9107 and 9110:

| Variant, all with catch-up and urgent final deletes | Time, s | Lost in the first and last 5 s |
|---|---|---|
| Nothing else | 66.7 | 1.1, 1.4 |
| An admission limit that starts at a tenth | 68.1 | 1.1, 2.6 |
| That, and a pacing slack of 14 ms | 67.1 | 1.1, 1.8 |
| That limit at an eighth, and a larger control reserve on slow uplinks | 65.8 | 1.1, 0.6 |
| **Only that reserve** | **65.6** | 0.9, 0.7 |
| And a lower threshold for rate changes, with a larger reserve on all links | 65.9 | 1.0, 0.9 |
| And two transfers a link | 65.9 | 1.1, 0.5 |

The start was the wrong suspect. In the last one or two seconds no payload moved, and one slow downlink carried exactly its control reserve. A slow rack
holds as many replicas as a fast one, so it gets as many verifications and deletes, but its reserve followed its own cap. Making the final deletes urgent
did not help by itself. a689e0e has the ramps.

## Regrouping without a fault

Regrouping ([fault-time.md](fault-time.md)) at first also ran in jobs without faults. The slow racks of lab-two-rack always lag, so it
ran four times and took the job from 1.171 to 1.217. It now waits for a failed attempt once it has found no gain. On 1,000 nodes
the solver's noise passed the threshold of 2% on two of four seeds, which cost 5%; the threshold is now 10%.
