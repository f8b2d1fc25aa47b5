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

**PUTs scale, and GETs do not yet.** Offered 200,000 GETs/s and 35,000 PUTs/s at once, the eight groups served only 92,000 and 20,600, with a growing queue. That is
well under what each kind reaches alone. The target of 310,000 and 35,000 was not tried with eight-core voters.

The cause is not isolated. What is known:

- The number of messages matters. A gateway batches for each group, so eight groups get batches an eighth as large, and a fifth of the gateways served twice the GETs.
- No sampled machine was saturated: the clients' processors were about 20% busy, and two voters used 0.6 to 1.0 of their two cores for GETs. These machines' packets pass
  through a tunnel, whose limit was not measured.
- With 60 gateways the median GET took 32 ms and the p99 over 650 ms, so one slow group or machine may have held most of the closed loop's requests.

Next: report the rate and latency of each group, measure the tunnel's packet rate, and let a gateway send fewer, larger batches as a group's latency grows.

## After splitting a loaded group

**The question for separate machines:** does a split from one group to eight reach 6.5 times, how long does it pause a key, and are small lookup batches the cause of the missing GETs? On one shared machine, latency follows the other work on it.
