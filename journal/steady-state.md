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

## Regrouping without a fault

Regrouping ([fault-time.md](fault-time.md)) at first also ran in jobs without faults. The slow racks of lab-two-rack always lag, so it
ran four times and took the job from 1.171 to 1.217. It now waits for a failed attempt once it has found no gain. On 1,000 nodes
the solver's noise passed the threshold of 2% on two of four seeds, which cost 5%; the threshold is now 10%.
