# Eight metadata groups against one

**The question for separate machines:** do eight groups serve 6.5 times the GETs and PUTs of one? Forty voters and their clients do not fit on one machine.

`metalog_benchmark traffic` on 88e69318: stub gateways, which use the product's batching and move no object bytes, on twelve eight-core machines. Each voter had its own
**two-core** machine, so that the voters and not the clients should bind. 400,000 objects, Zipf 0.8, closed loops of 8 s, and every lookup checked. The steal time was
0 to 24% on the clients and about 15% on the voters that were sampled. Each figure is one run; a range is two.

| Gateways | Requests in flight for each group | One group | Eight groups | Ratio |
|---|---|---|---|---|
| 60 | 3,840 PUTs | 19,200 | 132,800 | 6.9 |
| 12 | 3,840 PUTs | 20,100 | 131,500 | 6.6 |
| 60 | 3,840 GETs | 101,000 to 116,000 | 290,000 to 356,000 | 2.5 to 3.5 |
| 12 | 3,840 GETs | 148,000 | 672,000 | 4.5 |
| 60 | 480 GETs; 480 PUTs | not run | 163,000; 44,400 | |

**PUTs scaled, and GETs did not**, for a reason [found later](#hedges-kept-a-group-saturated). Offered 200,000 GETs/s and 35,000 PUTs/s at once, the eight groups served only 92,000 and 20,600, with a growing queue. That is
well under what each kind reaches alone. The target of 310,000 and 35,000 was not tried with eight-core voters.

The cause is not isolated. What is known:

- The number of messages matters. A gateway batches for each group, so eight groups get batches an eighth as large, and a fifth of the gateways served twice the GETs.
- No sampled machine was saturated: the clients' processors were about 20% busy, and two voters used 0.6 to 1.0 of their two cores for GETs. These machines' packets pass
  through a tunnel, whose limit was not measured.
- With 60 gateways the median GET took 32 ms and the p99 over 650 ms, so one slow group or machine may have held most of the closed loop's requests.

Next: report the rate and latency of each group, measure the tunnel's packet rate, and let a gateway send fewer, larger batches as a group's latency grows.

## After splitting a loaded group

**The question for separate machines:** does a split from one group to eight reach 6.5 times, how long does it pause a key, and are small lookup batches the cause of the missing GETs? On one shared machine, latency follows the other work on it.

The same layout, on slower machines: the voters' steal time was 3 to 59%. One group was loaded with 2 million objects in 8,000 blocks, took 0.6 million PUTs, and was split into eight. It took 65 core-hours.

### The split

| Phase | Load | Names/s | Longest GET; PUT |
|---|---|---|---|
| Before | 12,000 GETs/s and 2,400 PUTs/s, open loop | | 0.20; 0.85 s |
| First move, and most of the second | The same | 3,500 | 0.65; 1.96 s, at a stall of the source's writer 25 s before the handover. At the handover 0.40; 0.54 s. |
| Fourth move | None | 7,900 | |
| Fifth and sixth | 2,000 and 300 | About 6,500 | 0.09; 0.23 s |

No request failed or was answered wrongly. All took 7.5 minutes. The source scans all of its names for each destination, at about 60,000 a second, so seven destinations cost seven scans: at 4 billion objects, 18 hours each on such
machines (projected). One scan for all destinations is the next step. I did not find the cause of the stall; the writer logged a full queue.

### Hedges kept a group saturated

I expected small batches to be the cause. With eight groups, a closed loop's answers scatter over eight queues, and a lookup left after at most 1 ms whatever the round trip. That wait is now half a round trip, up to 25 ms. It gained little.

The median GET then took 17 ms and the p99 1.4 s, so one group held nearly all requests. Its five voters were busy while the others' idled a third of the time, although it served a fourth of what one group had served alone. A client
hedges a query after at most 50 ms, unless the member has answered it something else meanwhile. With 60 gateways and a deep queue it has not, so each lookup went to all five voters, and the queue never drained. Any group that fell behind once stayed
there. The limit now follows four times the median latency.

| 30,720 GETs in flight; each of the last 10 s periods | GETs/s | p99, ms |
|---|---|---|
| Neither change | 153,000 to 174,000; one lookup timed out after 15 s | 1,300 to 2,000 |
| The longer wait alone | 200,000 to 208,000 | 1,300 to 1,400 |
| The hedge limit alone | 286,000 to 295,000 | 620 to 790 |
| **Both**, in two runs | **573,000 to 579,000** | 220 |
| Both, in the first 10 s, with empty caches of blocks | 415,000; 471,000 | 290 to 350 |

| With both | One group | Eight | Ratio |
|---|---|---|---|
| GETs/s, 3,840 in flight for each group | 90,000 to 98,000 | 575,000 | 5.9 |
| GETs/s, 30,720 in flight | 118,000 to 159,000 | 575,000 | 3.6 |
| PUTs/s, 3,840 for each group (eight: before the hedge limit) | 16,800 to 18,500 | 118,000 to 121,000 | 6.4 to 7.2 |
| GETs/s beside 35,000 offered PUTs/s | | 291,000 to 335,000, with 34,500 PUTs/s; before, 89,000 to 133,000 | |

The GET target is still missed. The voters were 70 to 86% busy plus their steal time, and the clients 30%. One group with a deep queue gets full batches of 32, which each of eight would need eight times the requests in flight for, and the slowest
group's machines set the rate of all. The p99 of the mixed load, 450 ms, is that of a closed loop on saturated two-core voters; I did not run eight-core voters, a job, or a data set larger than the gateways' caches.
The cost of the changes: a saturated group's lookups wait up to 25 ms longer, and a voter that stalls then is bypassed later. Below a round trip of 2 ms nothing changes; that was not timed on an idle machine.

## A second split

**The question for separate machines:** where does a move's time go, and do the 5.9 and the pause of 1.96 s recur? The layout, load and commands of the first split, with timings in the mover's log. It took 24 core-hours.
Most voters had 1 to 6% stolen, but the worst had 42%, in the root during its own measurement and in another group afterwards.

| Periods of 10 s | One group | Eight | Ratio |
|---|---|---|---|
| GETs/s, 3,840 in flight for each group | 74,000 from a cold disk, then 104,000 | 579,000 with empty caches of blocks, then 731,000 to 743,000 | 7.1 |
| GETs/s, 30,720 in flight | 173,000 to 178,000 | The same | 4.2 |
| PUTs/s, 3,840 for each group | 23,300; 18,900 | 128,000; 89,000, with a median of 0.1 s and a p99 of 3.2 s | 5.1 |

Nothing that serves requests had changed, so the two splits differ by their machines: GETs met 6.5 this time, and PUTs missed it. A closed loop over all groups runs at the pace of the slowest, which the PUTs' p99 suggests
here. One group had only two periods, and may not have been warm. Neither ratio is settled.

Under 12,000 GETs/s and 2,400 PUTs/s, for 160 s and three handovers, the longest GET took 0.50 s and the longest PUT 0.67 s; no step of the mover took over 0.62 s. **The 1.96 s did not recur, and is not explained.** In a sample during
a move, the source's two cores were 3% idle and its writer's main thread never was, so a burst of stolen time would build such a queue. That is a guess. [moving-slots.md](moving-slots.md#where-the-time-goes) has the profile.
