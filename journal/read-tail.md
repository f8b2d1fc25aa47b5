# The read tail on stalling machines

## Problem

On 2,400 nodes, read p99 rose from 47 to 104 ms during a job. The suspects were the replica choice and the hedging of node reads.

The gateways' histograms said otherwise. Of a mean of 18.6 ms, the lookup in `meta` took 13.9. 2.2% of the GETs exceeded 75 ms, and 1.5% of
the lookups did. Only 1% of the reads were hedged. The slow reads came in bursts on all gateways at once, as when a voter's machine stalls.
A client asked another voter only after 50 ms, and a voter's read quorum asked the other two only after 10 ms.

## Change

Both delays are now twice the median latency plus a margin (`base/hedge_delay.h`), with the old values as the maximum. One request in eight
may be hedged that early. The median is used because stalls would inflate a mean or a high quantile just when the delay should be short.
Always asking two voters would double the load on the metadata, which limits the GET rate.

28 nodes in 14 racks on a busy machine, 500 open-loop reads of 16 KiB a second for 8 s, one run each. Each voter, or each rack, is stopped 10%
of the time, for 40 ms on average. Cells are p50 / p99 / p99.9 in ms.

| Stalls | ad20390 | Adaptive delays |
|---|---|---|
| None | 2.0 / 6.3 / 9.1 | 1.8 / 7.4 / 13.9 |
| Voters | 2.6 / **53.9** / 76.2 | 2.1 / **12.0** / 25.2 |
| Racks, replicated blocks | 2.1 / 18.8 / 31.4 | 1.9 / 20.9 / 34.1 |
| Racks, archived blocks | 2.8 / 49.2 / 77.2 | 2.6 / 43.3 / 79.6 |

The two delays were not measured separately.

## Archived blocks

A stalled rack costs an archived block over twice what it costs a replicated one. The read first looks up the block and then the stripe, and
then needs all of ten pieces, of which one is stalled too in two of three cases. Now the first lookup is only of the stripe, and a decode of at
most 64 KiB around a late holder asks all 13 pieces. The last row then was 2.6 / 34.2 / 50.9, in one run on a later build.

## On 2,400 nodes

The one run with the adaptive delays had far noisier machines: their hosts withheld 16 to 62% of the voters' CPU time, against 3 to 11%. p99 went from
110 to 238 ms, so **the goal of 1.2 times is missed**, and the run cannot show a gain. Voters got 1.2 lookups for each GET. During the job, three
of the 60 gateways had 70 to 97% of the slowest 1% in most 5 s windows, which points to their own machines.

The slowest voter still got 12% of the lookups, because each late answer cleared the suspicion. A member whose mean latency is over twice the
fastest one's now misses its turns. With one voter stopped 62% of the time and the others 10%, for 20 ms on average, p99 on one machine went from
48 and 52 ms to 27 and 37 ms in two pairs of runs.

## What remains

A gateway cannot learn a stall of 40 ms from 2.5 reads a second for each rack, so replica choice cannot help; each such read pays the 12 ms
until its hedge. Nothing in the gateway helps when its own machine stalls. While entries are in flight, as during a job, a lookup can need a second round
of the read quorum.
