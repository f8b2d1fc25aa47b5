# One slow holder stopped every hedge of a gateway

**Found by** an independent tester (a model), attacking [the fix for a saturated link](saturated-gateway-link-fails-reads.md).
It was never released.

**How it showed.** With one node at 2 Mbit/s, 64 clients that read an archived object on it got no byte in 30 s.

**Cause.** A decode also asks the slow copy. That request kept its hedge permit after the decode had won, and never timed out while
the node was sending. Eight of them filled the limiter, whose limit grows only with arrivals.

**Fix.**

- After a read, only requests that started later than the winner keep their permits.
- Whatever holds the permits, the limiter admits one read every 2 s. An admitted read whose last request takes under 500 ms admits
  two more, so concurrency grows while the gateway's link has room.
- A read that fell back to the slow copy keeps asking for a permit. After 15 s a read needs none.

**Cost.** A saturated link carries more hedges, and unlimited ones once a slice takes 15 s. The effect on goodput is unmeasured.
With one rack at 2 Mbit/s and 64 clients, the slowest of 913 archived GETs took 2.8 s (one run).

**Tests.** `tests/regression/s3/reads/test_slow_holder_exhausts_hedge_permits.py`, and `PermitsThatAreNeverReleasedDoNotBlockAdmission` in
`in_flight_limiter_test.cc`.
