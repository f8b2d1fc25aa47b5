# lab-losses-slow 9502 failed with orphans, and once with 503s

**Found by:** The auditor (a model), on 74e5423 and 42e9eb4; see [audit.md](../audit.md). Those runs' logs were not examined again, so
what follows reproduces their symptoms and does not identify their files or requests.

**Status:** The lab no longer counts the rebalancer's moves. The scenario passes on a machine with free cores. **With four times as many
runnable processes as cores, compaction outlasted the 300 s to settle, and it failed.** No leak was found.

## The orphans

**Cause:** The final check needed one scan without any surplus file. Rebalancing starts `rebalance_delay` (5 min) after the job and
continues for minutes, with 6 to 12 copies in transit. A run passed only if a scan fell into a pause of both compaction and
rebalancing, which is why it passed without a fix. A move during a scan also showed as `missing-piece` and `missing-replica`.

**Fix:** `checks/moves.py` follows the files that are in violation at the timeout. It accepts a block that had exactly its copies
before the timeout, and has them again in two consecutive scans, the first within 60 s of the violation's start. Spares, garbage,
repairs and compaction keep the timeout. The archiver logs each move. The scenario, its seed and its limits are unchanged.
An independent check found that endless moves passed, and so did a file that never named its block. Such a file is now reported, and a run
needs a scan without any violation within 30 min of the timeout. Only the last run below has that, and how long rebalancing takes is unmeasured.

| Run, on 32 shared cores | Load average | Result |
|---|---|---|
| The old check, changed to record every scan until 150 s after the timeout | 40 to 160 | **Failed** at its last scan, with 2 `orphan`, 1 `missing-piece` and 1 `missing-replica`. The job took 153 s; no read and 208 writes failed. The unchanged check would have passed 25 s into the wait, between two compaction passes. |
| The first version of the new check | | Stopped before the job, because that version also accepted repairs |
| The new check | 40 to 140 | **Failed** with 11 `orphan`, after it accepted 5 violations as moves. The job took 282 s; no read and 267 writes failed. |
| The new check, on e8d2eb8 | 0 to 17 | Passed: a clean scan after 144 s of the 300. The job took 141 s; no read failed, and the cap peaked at 0.927. |
| The new check with both corrections | Under 30 | Passed: a clean scan after about 129 s. The job took 134 s. |

In the first run, rebalancing began 305 s after the job and no later scan was clean. In eight scans without compaction or repair,
every block in violation had a logged move between 20 s before and 40 s after the scan. Replayed with the timeout at each scan, the old
check fails those eight and the new one passes them; both fail the 27 scans with compaction or repair. The last two scans have too few successors.

In the run with 11 `orphan`, ten entries were files created within 2 s on ten nodes, as a compaction attempt writes them. The eleventh held the
unfinished files, which were finished at the times of two compaction commits. During the wait 94 attempts committed and 34 failed, 29
of them on an ended lease or a reset connection. Stripes with a piece on a dead node also wait for the repair delay of 10 min. Accepting
these files would lift the limit on garbage collection, so they are still reported.

## The 503s

Six nodes served about 70 range reads and 5 PUTs a second. To starve a role, its processes ran for 30 s at the lowest weight on one core, beside busy loops.

| Condition | Mean wait for the CPU, 8fa0922 | Failed reads, 8fa0922 | Failed reads, this version |
|---|---|---|---|
| None | 0.1 ms | 0 of 598 | 0 of 593 |
| Every etcd paused for 25 s, so that commits time out | 0.1 ms | 0 of 1,854 | 0 of 1,603 |
| Metas, 1 loop | 64 ms | 0 of 2,151; half of the PUTs failed | Not run |
| Metas, 8 loops | 440 ms | 1,106 of 2,207 | 1,027 of 2,012 |
| Nodes, 8 loops | 282 ms | 965 of 2,142 | Not run |
| All roles, 2 loops | 67 ms | 986 of 2,066 | 734 of 2,026 |
| All roles, 8 loops | 348 ms | 526 of 2,111 | Not run |

Commit timeouts do not fail reads. CPU starvation causes both: a read gets 503 after 15 s without an answer from the metadata or from a
holder. The median read then took 14 to 15 s, against 10 to 15 s in the audit. No request that started after a starvation failed, and no
answer was wrong. The product was not changed.

## Unconfirmed

- That the audit's orphans were the rebalancer's. Their small number fits: a compaction attempt leaves about ten entries.
- Which role was starved in the audit's run. The 503s were not reproduced in the scenario itself.
- Whether compaction always ends within the 300 s on an idle machine: there were two such runs.

**Cost:** One log line for each move. A run with only moves at the settle timeout lasts until a scan is clean.

**Tests:** tests/lab/test_moves.py. With the old check, 23 cases of a correct move fail, and so does that of damage after the timeout.
