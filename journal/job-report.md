# Showing where a job's time went

## Problem

The job on 2,400 nodes took 2.5 times its bound. Its machines mostly waited, and the product could not say for what. After a job, the
status had no bottleneck, no forecast and no record of the shares. The ETA stayed under 2.5 s through a tail of 12 s, and the status
named a bottleneck "at 0% of its cap".

## Who measures an attempt's waits

| Option | Outcome |
|---|---|
| Nodes report every state of every flow, and the leader sums them | Not built. Flows are coupled by backpressure, so one slow disk shows as a wait for a peer in all other flows of the stripe. |
| The leader samples every node | Not built. It costs nodes x time. |
| The leader integrates its own grants, and nodes report only causes on themselves | Chosen. |

The grants say how long the flows had to take and how long they were held. Only the excess is divided among the longest wait of each
kind that any of the stripe's nodes reports. What no node explains is `unreported`, so older nodes and stubs give an honest table too.
An event costs time in proportion to its attempt's flows, and the model makes the same calls.

## From attempts' time to the job's time

Summed waits mislead. A thousand commits of 0.1 s outweigh ten attempts that stall for 6 s, yet the commits overlap other transfers and
the stall lengthens the job. So `limited_by` starts from wall time:

1. Stages in which no stripe can start are timed directly.
2. The busiest link's bytes, at the budgets in force, give the time that no scheduler could have saved with those plans.
3. The rest is that link's idle time. It goes to the intervals whose bytes fell short of the link's rate, and within each to what its
   attempts waited for. Waits that hold grants come first.

Steps 1 and 2 are measured. Step 3 is an attribution: it names causes, but does not predict the gain from removing one.
Taking the busiest link of each interval instead was rejected, since some link is always full in a short interval, which hides imbalance.

### Stalls

A node was stopped for 5 s and the job then paused, and `limited_by` did not name the node. There were four causes:

- Every delay was drawn at its transfer's end, which the pause covered. Each stall now keeps its start, length and node.
- Stalls were noticed only with a rate change, but the scheduler lowers a rate only if another transfer needs it. The recorder now follows the
  nodes' states. That visits every attempt whenever a stall begins or ends, as the scheduler does.
- A node that only verifies a kept replica is no flow's endpoint, so its stall counted as `control`. It now counts from the last flow's end.
- Stripes finish during a pause, and that link time was subtracted from the running time, which left no idle time to divide. The part of
  an interval's link time that exceeds its running time now counts as paused.

The test was wrong too. Its transfers took 7 to 10 s, and those without the node kept the links busy, so `lease` was 0 to 1.2 s in three runs. With
five times the cap the stall stops every stripe, and `lease` was 3.0 to 3.2 s in three runs.

### Time above the bound

At full size the report said "link-share 89%", which hid 2.4 crossings a stripe where the bound counts 2.0. Each link now also records what its
payload alone needs at the full cap, which is how the bound counts. That time less the bound is `extra_crossings_s`, and the rest is `headers_s`.
The first includes uneven load, since the bound is a time and not a number of crossings for each link.

## Storage

The profile is part of the job's record, which the leader stores every second anyway. It has at most 64 intervals, whose length doubles,
one entry for each rack, and eight nodes and node links. Bounds and forecasts are stored as seconds per byte, so that
segments, further passes and a failover's second listing need no special case.

## ETA

The rate was averaged over at least 30 s, so a tail inherited the rate of the plateau. A short window alone is useless where stripes
commit in bursts. The ETA now takes the lower of two rates: that of the latest work as large as what remains, and that of the latest
quarter as much. In the unit test of a 12 s tail it is exact from the tail's third second, where the old rule gives 1.5 s of 9 s.
The first 8 s of samples are left out: with them, the ETA at full size jumped from 35 s to 62 s when 35 s remained.

## Limits

- A stall is timed from the leader's detection, 0.3 to 0.8 s after its start. The order of a transfer's other delays is not measured;
  they are drawn at its end.
- Nodes report when a task ends. Until then its delays count as `unreported`, unless the leader sees a node stall.
- `wasted_bytes` is what the grants allowed, an upper bound.
- Recombination can beat the uplink bound, so with two-rack placement the ratio may be below 1.
