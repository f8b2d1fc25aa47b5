# A second recovery froze deletes after `fsck` had ended the freeze

**Symptom.** Two tests in `tests/regression/restore/quarantine` timed out in CI, waiting for deletes. On an idle machine one of them failed in 3 of 12 runs;
on a loaded one it had always passed.

**Cause.** A restore begins a recovery. A process that kept running then presents a mark of the lost entries, which began a second one. `fsck` waits for every
live node's heartbeat, and so for its mark. But a node's mark can be a second old, and only the gateway had seen the one lost entry. Its call came 200 ms
after the writer started, and on an idle machine `metadata confirm` and `fsck` were both done by then. An operator would have seen a passed `fsck` and a frozen cluster.

**Fix.** A forced recovery records the loss of the branch that it ends, as a lost mark does (`StartRecoveredBranch`). Each lost branch froze deletes only once
before, too. A mark of a later branch still begins a recovery; the nodes learn of a branch within a second, and `fsck` waits for theirs.

**Lesson.** The tests had been run under load only. A race can need a fast machine.
