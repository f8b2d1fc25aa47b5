# Downloads that saturated the gateway's link failed

**Found by** an independent tester (a model), clients.

**How it showed.** With 64 downloads on a 200 Mbit/s link, or 256 on 1 Gbit/s, GETs of healthy data got 503 or ended early.
At 200 Mbit/s goodput fell to 2 to 4 Mbit/s.

**Cause.** The cost model knows the nodes' links but not the gateway's. Read-ahead requested up to 512 MiB, every slice looked
late, and hedges tripled the bytes. Requests then timed out while their responses were arriving, and were sent again.

**Fix.**

- `InFlightLimiter` bounds optional bytes by the arrival rate: read-ahead at 16 MiB plus 500 ms of arrivals; hedges, and decodes
  around a holder that is sending, at 8 MiB plus 100 ms. Hedges that help are answered soon and free their permits. A transfer's
  next slice never waits for a limiter, so downloads from slow nodes cannot block others.
- A failed request is replaced whatever the limit, and so is one whose connection has been silent for 1 s.
- A request's timeout counts from the last bytes on its connection, until a request that started over 1 s later is answered, which
  indicates a hung disk. The 15 s timeout of a slice is extended while a connection of its first requests delivers bytes.

**Cost.** On a loaded machine, one run each, before [a later fix](slow-holder-exhausts-hedge-permits.md), all GETs got 200:

| Link, Mbit/s | Clients | Goodput, Mbit/s | Before |
|---|---|---|---|
| 200 | 4 | 81 | 79 |
| 200 | 10 | 96 | |
| 200 | 64 | 142 | 2 to 4 |
| 400 | 256 | 314 | |
| 1,000 | 256 | 681 | 314 to 386 |

So hedges still waste over half of a slow link that has few downloads. With two of 15 nodes paused or at 2 Mbit/s, the slowest of ten
concurrent 8 MiB GETs took 0.3 to 0.5 s if replicated and 0.9 to 1.5 s if archived (before: 0.3 to 0.5 s and 1.1 to 1.6 s; two
runs each). The effect on peak throughput and on the lab's p99 is unmeasured.

**Tests.** `tests/regression/s3/reads/test_saturated_gateway_link_fails_reads.py`, `in_flight_limiter_test.cc`, and
`AnExtendedTimeoutEndsAlthoughLaterCallsAreAnswered` in `rpc_test.cc`.
