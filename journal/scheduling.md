# Admission and rates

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
- **The same, with rates redistributed by a solver.** Kept.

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

## Left to try

Acknowledging less often on links of several Gb/s and a shorter slack there would give up to 4%.
Buffering small blocks at a hop would decouple a plan's flows.
