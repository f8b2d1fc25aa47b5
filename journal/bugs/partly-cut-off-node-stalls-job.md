# A node that could not reach other nodes stalled an archival job

**Found by:** an independent tester (a model), core.

**How it showed:** One of 24 nodes kept its lease but could not connect to other nodes. A job of 1,000 blocks took 392 s
and left 10 blocks `failed`.

**Cause:** A broken flow excluded only the peer that the reporting node named, here the healthy receiver, so the next plan
had the same sender. An exclusion also lasts at most 8 s, less than the longest backoff of a stripe.

**Fix:** The end that has had broken flows with more nodes in the last minute is excluded, unless the stripe has no plan
without it. From its second broken flow on, a stripe's plans avoid the ends of its broken flows, the most frequent first,
as far as the other nodes suffice. Excluding both ends was not tried: it leaves no plan in a cluster of 15 nodes.

**Limit:** A stripe needs 14 nodes, so a cluster of exactly 14 cannot plan around one. In the unit test's model it
archives 79 to 91% of the stripes, and 77 to 88% before.

**Cost:** One more planner call for each broken flow, and one for each suspect when such a stripe is planned. A plan that
avoids a healthy end can send more bytes. Both are unmeasured. The tester's job now takes 4 s.

**Tests:** `PlansAroundANodeThatIsCutOffFromOtherNodes` in `src/scheduling/batch_engine_test.cc`, and
`tests/regression/archival/jobs/test_partly_cut_off_node_stalls_job.py`.

An independent tester (a model) then showed the open case on 14 real nodes: 1,000 blocks took 305 s.
`tests/regression/archival/jobs/test_cut_off_node_without_spare.py` is its expected failure.
