# `disk replace` gave up an intact disk that was opening

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** While a restarted node opened a disk with 300,000 files, `disk replace` retired it with ten replicas.

**Cause:** The guard took every disk that did not serve as lost.

**Fix:** It also covers a running node's disk that is opening, that no heartbeat has listed yet, or that is drained and
not yet reconciled.

**Cost:** A disk that hangs while it opens must be drained, or its node stopped, before it is replaced.

**Test:** `ADiskOfARunningNodeIsRetiredOnlyAfterAReportedFault` in `src/metadata/disks_test.cc`.
