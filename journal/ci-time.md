# The time of CI

**Problem:** `.ci/run` took 32 minutes, against a goal of 25.

| Change | Result |
|---|---|
| Twelve test workers on 32 cores instead of eight, with the longest files first | The Python suite took 16.5 minutes in two runs, beside other work. Kept. |
| The linters and the sanitizer build at idle priority beside the tests | They finished within the tests' time. Removed again. |

Each of three runs with that overlap had a test fail by chance ([three](bugs/three-tests-raced-in-setup.md) are explained). Other work shared the machine,
so the overlap's part is unknown. Two more failures, of which the second is not explained:

- At a load of 146, `test_job_finishes_after_a_crash_during_the_transfers[slow-rack]` had no recombined stripe among its 40. It then passed 14 of 14 runs. Without the crash,
  24 runs, half of them with paused nodes or declared disk speeds, had two to seven. Its few recombined stripes were all planned again around the crashed rack: in the model that happens in 1 of 100 jobs after an outage
  of 2 s, and in 53 after one of 20 s. The test now crashes the racks once such a stripe has committed.
- `test_wal_stale_sector_gap.py` searched 240 s in vain for a log block that ends with a whole record. By estimate about one block in 70 does, so a slow machine can run out of time.

Both have since been changed. The first now crashes the racks after a recombined stripe has committed: in the model, 53 of 100 jobs recombine nothing after a 20 s outage. The second searches for a number of writes, and not for a time.

Each later run of the whole suite still found about one test that fails by chance:

- [A second recovery after `fsck`](bugs/second-recovery-after-fsck.md) and [a mark without the cluster's ID](bugs/mark-without-cluster-id.md) were races in the product that need a fast machine.
- `test_rack_spread.py` compared files that the compaction of a retried upload's hole could replace.
- `test_health.py` sampled the bottleneck once, in a job whose busiest link varies around the half of its cap below which none is named.

So the steps still run one after another, and the goal is missed.
