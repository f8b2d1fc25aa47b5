# Admission and rates

This is the scheduler of 683996b. [scheduler-design.md](scheduler-design.md) describes its replacement.

## Problem

At the bound, both directions of every uplink are full, and a plan needs 3 to 15 uplinks at once.
Figures are elapsed / bound in the model, the mean of 2 to 6 seeds, with noise of about 0.015.
Planner and pacer changed meanwhile, so compare only within a row.

## Options

- **A queue for each source rack, planned at admission.** Simple, but it cannot look past a blocked
  stripe when node links are the bottleneck or the strategy is link-blind. Not built.
- **Fixed rate slots.** They pack perfectly only with equal blocks and links. Not built.
- **A pool of planned stripes, admitted when they fit, with greedy increases.** Built first: 1.50 on
  three-rack and 1.70 on fixed-stripes. No setting of a dozen parameters moved three-rack by more than
  0.07, which showed that the structure was at fault.
- **The same, with rates redistributed by a solver.** The first release. The next three sections
  describe it.
- **The solver, with admission by reservations and rerouting.** Kept; see "Reservations" below.

## Each change by itself

| Change | three-rack | two-rack | fixed-stripes | node-bound |
|---|---|---|---|---|
| Price a link with the plan's own bytes and two more blocks | 1.50 to 1.445 | none | 1.70 to 1.52 | 2.32 to 1.77 |
| Solver, without admission by price | 1.367 to 1.389 | 1.307 to 1.289 | 1.407 to 1.386 | 1.88 to 1.64 |
| Admission by the solver's prices | 1.389 to 1.326 | none | 1.386 to 1.336 | 1.64 to 1.49 |
| Peak weight of 1 / open stripes | 1.326 to 1.293 | none | 1.343 to 1.322 | none |
| Discount on links that are ahead | 1.329 to 1.298 | none | 1.360 to 1.348 | 1.53 to 1.49 |
| Margin in the longest block, not the mean | | | | 1.99 to 1.66 |
| Group for slow uplinks less six blocks | 1.266 to 1.238 | none | none | none |
| Ramp after an idle time | none | none | +0.005 | +0.01 to +0.09 |
| At least 35 allowances of rate for a plan | none | none | none; 60 to 39 in flight | 1.72 to 1.81; 296 to 107 in flight |

The last two cost time and are kept for reads and CPU: the first two seconds of a job set its read
p99, and each flow on an uplink adds to it. The second also cuts rate messages on node-bound from
806 to 336 a second.

In a batch larger than the pool, a slow incoming uplink stayed idle (0.22 of its budget), because
its backlog was predicted from the batch's solution and so never looked short. Predicting it from
the pool gave 0.9, and 1.162 to 1.157 on a 60 TB night.

On model-one-uplink-two-rack the fast uplinks looked free, since the slow ones end last, and went
to moves for read speed. Pricing the links that are busy when the window ends took the crossings from
3.24 to 3.00 and the bytes archived at six hours from 85.4% to 95.0%. The cost is more blocks that
can be read only from slow racks.

## What failed

- **Greedy increases beside the solver:** no gain (1.301 against 1.302) for a tenth of the CPU time.
- **Giving away the capacity of attempts about to end:** worse (1.310 to 1.340), and large batches
  never finished. The suspected cause is a path price that rounded to zero; it is now clamped.
- **More planner calls:** 10 a stripe in place of 1.4 changed nothing on a 30 TB night.
- **Admitting at a quarter of the target speed:** more flows and allowances; fixed-stripes 1.52 to 1.58.
- **Freezing attempts whose estimated remainder is zero:** one that was late and slow stayed slow for
  15 minutes. The estimate now goes negative, and its magnitude is used.
- **Predicting node backlogs from the pool.** On the full model-four-uplinks-two-rack, the use of the
  slow uplinks sinks from 0.92 to 0.70, and `auto` takes 3.25 h against 2.63 h for `central-priced`.
  A 40 TB batch does not show it. Plans pile up on a few slow nodes and fill their rack's part of the
  pool: extrapolating node backlogs from the pool gave 2.67 h. It was reverted in d59d6b0 because that
  run took 263 s to compute a night in place of 180 s. That was probably a wrong guess: the reverted
  code then took over 290 s on the same kind of machine, so the machines' speed varied by more than
  the difference. Time the two alternately on a quiet machine, and restore it if they are close.

## What only the lab showed

- **Unequal blocks ran at half speed.** Rates were proportional to bytes, but a hop folds in offset
  order, so a short feed held up its chain for the whole planned time. The model shared the
  assumption. Reduced node-bound: 74 s before, 51 s after (`flow_pace.h`).
- **Plans made during an outage outlived it.** After a burst of lost leases, 30 stripes were sent by
  a slow rack for 230 s. Stripes now wait out short outages, and such plans are redone.
- **Stale customer load** from the upload before the job cost 2.7 s and triggered a solve at wrong
  rates. A solve now needs 15 s of drift.
- **Overload.** Short of CPU, nodes lose leases, and the retries add load. Limiting attempts did not
  help, since the others speed up. `OverloadGuard` lowers budgets instead; it has a unit test, but
  its gain is unmeasured.

## Reservations

A plan had to fit the free rates by chance, so an uplink needed 9 to 16 slow flows, and the solver
gave every free byte to someone, which hid where one more flow belonged. No parameter helped: with
half the flows three-rack went from 1.235 to 1.269, and solving five times as often gained 0.02 for
four times the messages. Admission now fills a separate table of target rates and moves the flows
that have a choice. That replaced admission by the solver's prices and planning again at congested
prices.

Modelled, each row on top of the one before; 2 to 4 seeds, noise about 0.01 (node-bound 0.03).

| Change | three-rack | two-rack | fixed-stripes | node-bound |
|---|---|---|---|---|
| Before (flows per uplink) | 1.235 (9) | 1.405 (13) | 1.331 (16) | 1.83 |
| Reservations and rerouting, half the concurrency | 1.238 (4) | 1.379 (6) | 1.387 (11) | 1.97 |
| Solve after each start or end; more plans per node link | 1.246 | 1.395 | 1.337 | 1.66 |
| Decrease only what an increase needs; concurrency by the plan's link count | 1.212 | 1.436 | 1.294 (17) | 1.61 |
| Increase threshold in saved time | 1.201 | 1.407 | 1.298 | 1.60 |
| Successor dispatched before the end | 1.183 | 1.411 | 1.293 | 1.60 |
| Limits grow while a list is blocked (6 seeds) | none | 1.433 to 1.397 | none | none |
| Three stripes per uplink, not two | none | none | none | none |

The last row is for lab-thousand-nodes without faults (1.46 to 1.38), where a tenth of the plans has
three crossings and two slots pack badly. Few flows were meant to protect read p99, but read notices
made that independent of the flow count. A tenth of the three-rack night went from 1.150 to 1.132
and of the fixed-stripes night from 1.175 to 1.161, in the same or less CPU time: the fitter costs
what the planner calls did.

What failed:

- **Exact slots with no solver.** All flows at one rate and no oversubscription need no rate
  messages, but fixed-stripes took 1.40 to 1.49. An encoder needs six incoming slots at once, and
  parities take them one by one.
- **A solver nearer to maximum throughput** (speed as a power of weight / price): 1.297 became 1.312
  and 1.322. Anchoring it at the current speed gained nothing.
- **A fixed dead band for decreases** starved new attempts with small rates: everyone else was within
  the band. With 3% up and 8% down, half-size fixed-stripes took 1.82, not 1.55.
- **Admitting long plans regardless of fit** near the end: fixed-stripes 1.29 to 1.36. Preferring
  long plans at the start was worse on small batches (3.3 to 4.3), because the worst plans then
  started before spare planner calls had improved them.
- **Rerouting flows that fit** to cheaper links ignored the peak term: one stripe took 5.1 s, not 4.1.
- **No ramp at the start** gains 0.01 in the model. In the lab the first attempts then ended 1.5 s
  late, probably because their tasks exceed the control reserve of one second.
- **Small batches were not a scheduling problem.** Their tail was one plan with its encoder in a
  slow rack ([pricing.md](pricing.md)). The rest is granularity: at half rates one stripe holds a
  slow uplink for 13 s.

**Surplus rates starved scarce links.** A flow on links with slack keeps a rate above its attempt's
speed. When such a link became scarce, nothing took the surplus back: in a 150 TB part of
model-headroom one node link carried 34 MB/s of it, and attempts lasted 500 s. Each redistribution now
reclaims it (1.62 to 1.56). Allowing 15% of oversubscription in place of 40%, and a quarter of the
growth while blocked, gave 1.52 to 1.43 (two seeds) and changed no lab scenario. Solver weights at
current prices added nothing to that. This ten-minute batch of 256 MiB blocks is still slower than
before reservations (1.30): its slow racks have attempts of 400 s. Planning blocked stripes again at
congested prices probably kept plans off those racks.

### Feeds end before their deliveries

The model gave 1.29 for fixed-stripes and the lab 1.325. Attempts ended 0.25 s late, of 6.5 s: a hop
folds whole TLS records, and 16 KiB take 0.19 s at a feed's rate. The feeds ended on time, and their
links idled until the successor could start all its flows. Starting each feed by itself gave 1.303 on
the same 16 cores and 1.298 on 8 (one run each). The model does not let a feed run ahead, so it
shows that change as a loss of 0.02. Feeds that wait for their deliveries hold links, so two
attempts could deadlock; they stop after a second. Records of 4 KiB would gain about as much, for 0.4% more bytes
and four times the folds; not built.

### Catching up on slow links

The slow uplinks of lab-two-rack carried 0.77 to 0.83 of their cap. A token bucket forgets what a
flow could not send during a read, although every window that contains the pause has room for it.
The pacer now checks the window itself. A window that ends the flow has no later pause to pay for a
burst, so the flow keeps its grant until it has earned what it sent. Delivered fraction of the grant
in a fluid model of a 4.7 s flow:

| Read load on the link | No overdraft | 50 ms | 100 ms (kept) | 250 ms |
|---|---|---|---|---|
| 10% | 0.956 | 0.972 | 0.979 | 0.979 |
| 18% | 0.911 | 0.946 | 0.963 | 0.966 |
| 30% | 0.824 | 0.887 | 0.919 | 0.933 |

In the lab the slow uplinks then carried 0.88 to 0.89, and the job took 1.238. Smaller read responses
arrived at the same time and alone gave 1.275 on another seed, so the lab gain of this change by
itself is not separated. Yielding to reads for the whole possible overdraft cost 11% of the rate in
the pacer's test, and was dropped. Fast flows do not overdraw: their pauses fit in the slack.

## A deadlock of held attempts

Generated scenario 177 with `chain-naive` and seed 3 never ended. After 1,057 stripes two attempts were held on an uplink with
a budget of 44.7 KB/s. The link's backlog was short beside the longest, so one attempt's flows on it had been started as
uncontended, with 25 KB/s of allowances and 19 KB/s of rates. The other needed 9 KB/s of allowances there. Neither reached a
speed above zero, and only running attempts and early feeds were ever lowered. The archiver runs the same engine, with any
strategy.

An attempt that is still held 10 s after its admission now returns all its rates, as early feeds do after 1 s. The run ends in
1.4 s. Giving held attempts no rates at all was not tried, since those rates fill the chains during a handover. Over three
seeds, `auto` has identical times on the seven lab scenarios and on 19 of generated scenarios 160 to 179 (177: +0.03%);
`ear`, `central-priced` and `chain-naive` change by at most 0.5% on the lab scenarios.

The model counted any attempt in flight as activity, so it looped instead of reporting the stall. It now ignores held ones.

## Left to try

Acknowledging less often on links of several Gb/s and a shorter slack there would give up to 4%.
A hop buffers 512 KiB of each flow, so small blocks could be scheduled flow by flow; on
fixed-stripes that could fill the 5% that lies between plans and halve the allowances.
