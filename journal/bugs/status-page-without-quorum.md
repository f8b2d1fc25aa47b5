# The status page was wrong without a quorum

**Found by:** A tester (a model).

**How it showed:** With three voters killed during a job, all five voters and both archivers were `down`, and the rate
and the stripes in flight kept their values.

**Cause:** Any failure of `/health` counted as `down`. The job's figures are updated only when the metadata service
answers.

**Fix:** A process that answers with an error is `not-ready`. A job whose counters are over 4 s old reports no rate,
stripes in flight, bottleneck or grants, on the page, in `archive status` and in the metrics.

**Cost:** A new value of `state` in `status --json`.

**Tests:** tests/regression/operations/monitoring/test_status_page_without_quorum.py.
