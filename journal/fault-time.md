# Time lost to faults

## Problem

lab-faults took 111 to 124 s against a goal of 100 s. lab-real-night took 122 s for its 120 s window on an idle machine
(d4f6d73, seed 8101), and 137 to 265 s on busy ones.

Each uplink's use over time showed the same picture in the model and in the lab. A fault costs a few seconds while it lasts,
but it also leaves some racks behind, and the batch ends with a long tail. In lab-faults the fast uplinks were idle for the last
16 s of 122, while four slow racks finished stripes of 2 MiB blocks. With two-rack placement a stripe has one core rack, so
prices can move it only by adding crossings. Each of its blocks has a second rack, but only grouping can use that.

## Options

Model, mean seconds. lab-real-night has one delete a second here, because the model deletes a whole block for each object. The
last column is the geometric mean of the relative time on generated clusters 1 to 24, without the three largest. The first four rows
have 8 and 6 seeds for the first two columns, the others 12 and 8; the other scenarios have 2.

| Version | lab-faults | lab-real-night | three-rack | two-rack | hard-disks | Generated |
|---|---|---|---|---|---|---|
| d4f6d73 | 106.5 | 117.1 | 66.5 | 62.7 | 69.5 | 1 |
| Long stripes first: over 1/30 of the remaining time | 106.6 | 115.3 | 66.6 | 61.5 | 69.3 | 0.994 |
| All stripes by duration | 109.1 | 115.4 | 66.6 | 61.5 | 69.3 | 1.001 |
| Regrouping at each halving, if a link lags | 100.3 | 109.8 | 69.3 | 64.1 | 83.5 | 1.015 |
| The same, only if the solved time is 2% shorter | 99.7 | 109.4 | 66.5 | 65.2 | 69.5 | 0.988 |
| **That, and long stripes first** | **96.9** | **109.3** | 66.5 | 61.6 | 69.7 | 0.991 |

- Unconditional regrouping loses where stripes have two core racks, because fewer blocks offer fewer pairs of racks. So the old
  stripes are solved too, at the same rates, and the faster grouping is kept.
- Regrouping at every 0.7 of the count, without the 2% margin, gained nothing and took hard-disks to 89.6 s.
- Two transfers a link in place of three lose less work in a failover: lab-faults 98.1 to 96.2 s, fixed-stripes 80.1 to 81.5 s. Not
  kept, since the lab pays more for each handover than the model.
- The order was meant to be longest first already. Planning stripes again rotated each waiting list, which had undone it.

Regrouping runs on the leader's event loop, so it is limited to the last 50,000 blocks. A rack that loses an hour of a long night
is still relieved by prices alone.

## A second tail: uploads into slow racks

The lab did not follow the model. With regrouping (a830dcc, idle machine, one seed each) lab-faults took 108.1 s, but lab-real-night
took 131.7 s, 9 s more than before. That commit also had other changes to prices, rounds and the admission limit, and no trace was kept.

Two traced runs on a busy machine showed the fast uplinks ending together, and then 10 to 18 s in which a few transfers crawled through slow
racks. In lab-real-night they were parities entering those racks. Uploads saturate such an uplink for seconds at a time. In between, its budget is
back at the cap and its backlog is empty, so it looks like the best destination. The model's load is steady, so it never showed this.

For these rows the model was changed to fill each slow incoming uplink to 95% in a random 35% of all 4 s periods. Mean of 8 seeds:

| Price margin | lab-real-night | lab-faults |
|---|---|---|
| Four blocks at the current budget | 142.8 | 145.0 |
| **Four blocks at the lowest budget so far** | **129.7** | **130.2** |
| Twelve such blocks on links that were saturated | 143.5 | 117.7 |
| The whole backlog at the lowest budget | 132.0 | 123.4 |
| The kept margin, without regrouping | 134.8 | 125.5 |

Seeds differ by up to 40 s, so only the first step is clear. Under steady load it changes nothing. Without the added uploads the model gives 109
and 97 s, so varying load on slow links remains the largest loss.

With that margin, lab-real-night took 126.7 s at a load average of 20 to 50 (6ded9a3, seed 1), and **missed its window**. No request failed, and
during each fault read p99 was at most 90 ms and p99.9 at most 132 ms. The tail was 6 s. The rest is steady: the uplinks carry 0.80 to 0.85 of their cap,
and 0.67 to 0.77 while uploads fill the slow racks. Its 3.26 crossings a stripe need about 95 s at the full cap.

The two mechanisms that 0fc49fc deleted were not timed again in the lab. In the [model's ablation](scheduler-design.md#each-mechanism-removed), deleting one
shortened lab-faults by 4% and the other lengthened it by 2%.

## Other causes

- **A restart wasted finished verifications.** On 1,000 nodes, 203 of 277 aborted attempts ran to their end and were refused,
  because a node had restarted since it verified a kept replica. That node now verifies it again. A restarted parity node, or one
  that has not reconciled yet, still costs the attempt.
- **A failover beside an unreachable rack** stops transfers for 5 s, not 2 s: those nodes cannot confirm that their flows have
  ended ([leases.md](leases.md)). Not changed.
- **The slowest read of lab-faults,** 2.9 s in the run that was examined, began when a rack was cut off and ended when two paused
  nodes resumed. Two-rack placement can put all three replicas behind those two faults.
- **Uploads** fill an incoming uplink for 100 ms at a time, and archival then carries 0.51 of its cap in both directions. That is
  4% of the intervals, and explains about 2 points of the 0.80 that lab-faults' fast uplinks carry between faults.
- **Busy machines.** With a load average of 50 to 90, uplink use in lab-real-night moved between 0.5 and 0.85 of the cap, together with
  the median latency of every request, deletes included. In its quiet periods read p99 was 35 to 95 ms. Linux's scheduler
  autogroups divide CPU time by session, so a whole lab gets the share of one build, whatever its niceness. Two runs at a load
  average of 130 to 320 lost their metadata writer repeatedly and were discarded; the one that finished had no violation.

## Read p99 in lab-two-rack

The suspect was recombination, which leaves fewer crossings for moving kept replicas to fast racks. In the model 4 to 6% of the
blocks stay on a slow rack despite a faster holder. They are the least-read ones, with 1.5 to 2.0% of the cold reads, so 0.35% of
all reads, beside the 3% that go to blocks that exist only in slow racks. Doubling or quadrupling the price that the planner pays
for read speed gave 1.2 to 1.7%. That is too little to move p99, so the price was not changed.

On an idle machine (a830dcc, one seed) p99 was 19.7 ms before, 25.4 during and 24.8 after: 1.29x. Most of the rise stays after the job, so it
comes from archived blocks having one copy, or from sampling, and not from archival traffic. It was not reduced.

## Popular holders with bursts

lab-popular-bursts on an idle machine (a830dcc, one seed): read p99 was 21.8, 25.1 and 22.9 ms before, during and after, so 1.15x, and 23.0, 28.0 and
24.5 ms inside the bursts, so 1.22x.

The job took 37 s, against 30 s in the model. In a traced run the transfers ended after 31 s, and for 8 s more only control messages moved, on the
uplink of the most popular rack; up to 469 stripes waited for their commit. That rack verifies and deletes the most replicas, but the control reserve
depends only on a link's cap. Sizing it by a rack's replicas was not built.

## Requests under faults

lab-request-latency, seed 1, at a load average of about 85, with no failed request. The slowest requests fell in CPU stalls that also
occur between the faults.

| Fault | Requests | p99.9 | Slowest in the 2 s after the fault |
|---|---|---|---|
| Busiest node frozen for 12 s | 1,201 PUTs | 1.43 s | 0.56 s |
| Another node frozen | 1,174 PUTs | 0.90 s | 0.52 s |
| Metadata writer killed | 3,847 GETs | 126 ms | 169 ms |

On an idle machine (a830dcc) the three were 535, 477 and 121 ms. PUT p99.9 was 1.8 s while the writer was replaced.

## Uplinks that uploads saturate

lab-losses-slow (seed 9502) at 00c7921, at a load average of 70 to 180. **Its job missed the 420 s timeout.**

- The last block with two replicas was repaired 277 s after the loss, with the shapers in place; it took 456 s before repair had a
  minimum rate. No read failed, and the cap peaked at 0.85. 363 writes failed, since they offer more than the slow uplinks carry.
- 86% was archived after about a minute, and 93% after 420 s. The rest needs the slow racks. Their outgoing uplinks look idle, but each
  frame waits for an acknowledgement in the full incoming queue. They were granted 94% of their cap and mostly carried under 10%.
- Compaction was still running when the settle timeout ended, which left 21 `orphan` findings. The lab also reported 29 early deletes.
  All followed commits after its last stripe listing, so it now lists the stripes again after its file log ends.

| Tried | Result |
|---|---|
| A link's budget follows the higher customer load of its two directions | 40 TB of model-old-racks-busy took 3% longer. Not run in the lab. |
| The same only above 80% of the link | No gain: 88% archived after 200 s, against 92%. The measured load crosses that threshold all the time, and the minimum budget of a fifth is still several times what flows achieve. |

Neither was kept. The scheduler would need the rate that flows achieve on each link, which nodes do not report.

What helped was repair's minimum rate (74e5423). The pacer cannot tell whose queue delays it, but the leader can: if uploads take over
half of an incoming link that a flow's data or acknowledgements cross, the link is not slower than declared and the queue is the
customers'. Such a flow gets the queued mode. Giving it to every flow was not tried: on a link at a tenth of its declared rate, half of
a 30% grant would fill the queue in front of the reads.

| Seed 9502, load averages of 35 to 280 | The job | Cap peak |
|---|---|---|
| Without | Timed out in three runs, and finished in one | 0.83 to 0.87 |
| With | 301 s and 283 s | 0.84 |

The run deletes or overwrites most of its objects, so nearly every stripe is then compacted, at about one in 2 s: a stripe in a slow rack
sends its parities at 100 KB/s, and each window of ten stripes waits for its slowest. That can outlast the 300 s that the lab allows for
settling, and the files of the running attempts then count as orphans. With `--settle-timeout 800` the second run became quiet after 430 s,
with no violation and no leaked file. Overlapping the windows would shorten it and raise the peak footprint.

That minimum rate was decided once, when a flow started, from a load estimate that often reads zero on a saturated link. In a further run the slow uplinks
carried 3 to 27% of their cap, and the job took 400 s. The leader now grants it to running flows too, and the job took 132 s, and 209 s in the audit.

Compaction had used about half of those uplinks' repair share. Up to four windows now overlap, within an eighth of the stripes, and rebalancing skips stripes
that are due. Both runs then passed unchanged, the audit's with 10 s to spare. The two changes were not measured apart, and the peak footprint is in docs/compaction.md.
