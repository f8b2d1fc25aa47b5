# Retrying clients held goodput at zero on one core

**Found by:** A developer (a model), with `benchmarks/overload.py`; reproduced by an independent tester (a model).

**Symptom:** 3,000 clients with a timeout of 500 ms got no answer at all from a cluster on one core.

**Cause:** Each turn of the gateway's event loop started, parsed and authenticated every connection that had arrived, 5,400
a second, but advanced a node's response by one step. The gateway used 64% of the core and no node thread 2%, while reads
timed out after 7 s. The admission queue comes after that work.

**Fix:** [While clients leave unanswered](new-connections-starve.md), `ConnectionBacklog` gives a loop one new connection in each turn. Once the oldest has waited 100 ms, the newest goes
first, and the accepting thread closes abandoned ones unread. After a second, each turn also takes the oldest.

**Failed attempts:**

- A backlog on the loop's own thread, used only while the admission queue had waiters. On a contended core every request was
  abandoned before it reached that queue, so goodput stayed at zero.
- Starting all connections that had waited a second, with one connection or one in 16 turns otherwise. Over HTTPS, the
  handshakes of those bursts kept goodput near zero.

**Cost:** An overloaded loop starts at most two connections in each turn, and closes the oldest beyond 4,096. The effect on
throughput is unmeasured. In single runs on one core, under a load average of 60 from other work, goodput after the pause was
about 150 requests a second over HTTP and 20 over HTTPS. The kernel's cost of accepting and closing each connection remains.
With two such clusters on one core, or on the core that serves a busy disk's interrupts,
goodput was still zero for seconds at a time.

**Tests:** `tests/regression/s3/overload/test_retry_overload.py`; `src/gateway/http/connection_backlog_test.cc`.
