# The model

## Problem

A forecast must be within 10% of the real time, and a night of 1.8 million stripes must run in five
minutes: 160 µs a stripe, planner included.

## Options

- **Packets:** 10^12 of them. No.
- **A fluid assignment:** instant, but blind to admission, allowances and the tail, which were
  most of the first version's 1.50. It would also be a second copy of the logic.
- **Flows under the real engine:** kept. Senders are paced below the links' rates, so flows do not
  compete in the network, and an attempt needs only one speed and a few events.

## Constants

The engine logged how late attempts ended against their grants. On a machine with spare CPU that was
40 to 60 ms, which 30 ms of dispatch and one TLS record a hop reproduce. Jobs took 0.1 to 0.35 s from
the command to the first admission. The commit and per-block planning times are estimates;
the reclaim time is [measured](#the-forecast-of-a-single-stripe).
No constant depends on the scenario.

## Wrong guesses

- **All flows of an attempt end together.** The model gave 39 s for a reduced node-bound, the lab
  74 s. Both model and engine were wrong about short blocks. With flows that end early: 50.7 s and
  51.5 s.
- **A flow reaches its grant.** On slow uplinks with reads it reached 0.89 of it at 28% customer load
  and 0.76 at 45%. The model loses load x exp(-slack / half a read's time), which gives 0.85 and
  0.76, and nothing on fast links.
- **A margin of 8% makes the required shares sufficient.** For 3,000 blocks and a window of 3/4 of the
  job, they met the window in 1 of 10 cases (five seeds, two placements) and missed it by up to 28%.
  `archive plan` now checks them with further runs and raises them: 10 of 10.

## Speed

The first profile had retries of rate increases at 12% and the solver at 20%. Now a blocked increase
waits on one link, the solver sees only contended links, and extra planner calls are limited to a
million a batch. The profile is flat after that and bound by memory access.

Each plan used to price every rack as a destination and sum every uplink's cap. Sampling 32 racks and keeping
the sums in the topology took a tenth of model-headroom from 133 to 115 CPU seconds, side by side on a loaded
machine, and did not lengthen the night. Transparent huge pages gave 10% and are not used, since the allocator
is shared with the nodes.

### Admission at 10,000 nodes

In the steady state of model-headroom, `PlanFitter` and the scan of the wait lists took 58% of the time. A
profile of a night of 250 TB showed only 35%, because filling and draining the pool make up much of it.
Admission fits 21 plans for each one that starts, and 92% of the fits fail at a rerouted flow, nearly always
a delivery, after all other flows have been evaluated. Almost all samples were on loads of a plan or a link.

No change below alters a result. The JSON is byte-identical for the full night, and for the seven lab
scenarios under auto, ear and chain-naive. Each row compares CPU seconds of runs side by side, one run each, on a
loaded machine, where differences under about 5% are noise. The night is model-headroom with less cold data.

| Change | Night | Before | After |
|---|---|---|---|
| Price the shared links of other destinations once, and reject at the rack's uplink | 500 TB | 105 | 99 |
| Store each link's unreserved rate; prefetch the flows of waiting plans | 500 TB | 99 | 86 |
| A 16-bit index for the fitter's added rates, pointers in the attempt tree, no infinite ends in the heap | 500 TB | 86 | 89 |
| Contiguous wait lists | 1 PB | 133 | 125 |
| Prefetch the node links of a fit | 1 PB | 125 | 109 |
| All changes | 1 PB | 169 | 99 |

The full night took 891 CPU seconds before and 472 after, in 0.7 GiB. Those two runs were not side by side,
and the machine's load was higher during the first. The 500 TB runs shared three cores unevenly.

- The third row shows no gain. Neither does one struct for the pricer's four arrays, although the price
  updates fell from 5.2% to 1.8% of the profile. Both stay, since they add little or no code.
- **Removed:** a compact copy of each flow's ends and bytes for the fitter (99 to 98 s, and 102 to 112 s in another
  pair of runs), and prefetching prices and kept replicas too (112 to 110 s).
- `MALLOC_CONF=thp:always` in the environment gains another 14% (112 to 95 s). It is not the default; see
  [the allocator](allocator.md).
- **Not tried:** threads. Each plan and each fit depends on the prices and reservations that the one before
  left, and generating and grouping the blocks is only about 5% of the run. Skipping a fit that will fail
  would shift the fitter's random sequence and so change results.

## Customer load

The load of each link was estimated from 500,000 cold blocks. On model-four-uplinks-two-rack, where reads
set the budget of the slow uplinks, the sampling error made some budgets several percent too small, and
those racks ended last. It is now computed from every cold block, for every strategy. This is a change of
the model and not of the product, and its part of the step from 2.67 h to 2.54 h was not measured separately.

## The floor of a night

At 10 Gb/s, headers and TLS cost 4.7%, acknowledgements 2.2% where both directions are full, and the pacing
slack 2%. With 54 s of planning and the control reserve, model-one-uplink-three-rack cannot end before 1.097
times its bound, even without allowances or idle time.

The 98% of model-one-uplink-two-rack at six hours is limited by the fast uplinks and not by the slow ones:
their blocks need 5.35 h of payload and 5.83 h on the wire.

## On 0f76882

model-headroom took 381 and 402 s on a machine whose other cores ran labs, against 11 minutes before. Of twenty new generated
scenarios (161 to 180), `auto` is 23% slower than `central-priced` on 167, with or without the new control reserve, and 6%
slower on 170. On 177, `chain-naive` with seed 3 had not ended after 8 minutes of CPU time. The causes and fixes are in
[stripe building](stripe-building.md#second-cores-that-save-no-crossings) and [scheduling](scheduling.md#a-deadlock-of-held-attempts).

## The forecast of a single stripe

On lab-single-stripe the forecast was 24%, 26% and 0% above the lab's time. The first guess, that the job's seed gives
another plan than the forecast's, was wrong: `simulate` gives 4.04 to 4.06 s on twenty seeds. There were two causes.

- **Stale load.** The lab requests the forecast just after its upload, and the model applied the upload's last load sample
  to the whole job. Repeated every 0.4 s, the forecast was 5.3 to 5.4 s for up to 1.6 s after the upload and then 4.04 to
  4.10 s (seeds 40 to 42). `archive plan` now waits 3 s, the greatest age of the traffic in a sample. A burst that is
  still running then is still applied to the whole job.
- **The reclaim time was an estimate.** Without stale load the job itself took 3.54 to 3.68 s, so 4.05 s was 10 to 14% too
  long. In 31 fault-free lab runs on tmpfs, of 10 to 16,384 blocks and five strategies, the last spare was deleted 12 to 141 ms
  after the last parity was written (median 54). The model had 400 ms for commit and reclaim. The reclaim is now 30 ms, which
  shortens every modelled time by 0.27 s and changes no decision. The start (0.3 s) is also too long for ten blocks (0.07 to
  0.14 s) but too short for 16,384 (0.45 s against 0.35), and stays.

With both changes the forecast was within -2.9 to +2.2% of the lab's 3.70 to 3.89 s (seeds 43 to 48, five cores a run).

## What is modelled

| Modelled | How |
|---|---|
| Transfer | At the pace of its slowest flow, in wire bytes |
| Latency | 0.3 s plus 3 µs a block to start, 30 ms to dispatch, 0.1 s to commit; at most 600 commits a second |
| Reads and writes | A steady load with bursts, which lowers budgets and delays flows |
| Deletes | Random blocks leave the batch |
| Faults | Outages, slow links, full or failed disks and failovers. A throttled node's flows reach only that part of their rates. |
