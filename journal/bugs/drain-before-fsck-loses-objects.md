# `drain` before `fsck` released nodes with the only files of objects

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** After a restore and before `fsck`, `drain` reported three running nodes as drained. They held the only files of
blocks that were compacted since the backup, so every object was unreadable once they were retired.

**Cause:** A drain ends when the copy index lists nothing for the node or disk. While deletes are frozen, that index lacks
compacted files, which only `fsck` adopts, and orphaned parities.

**Fix:** While deletes are frozen, `drain`, `status`, `disk list` and the status page report `drained` only for storage that
serves and is empty (`MayHoldUnindexedFiles`). Anything else is `draining`, and `drain` fails with "run `stripeline fsck`".
This covers a node that was stopped after its drain began, and one that the backup has as drained. The recorded mode is
unchanged, because `fsck` needs it to end the freeze without the lost nodes.

While objects are unreadable, `fsck --force-unfreeze` no longer takes a draining node that is down as lost if it has
registered since the latest recovery. If such a node really is lost, that needs `--accept-data-loss`.

**Cost:** No further requests. During a freeze, `drain` of a lost node needs `--no-wait`, and `status` lists retired nodes.

**Test:** `tests/regression/restore/fsck/test_drain_before_fsck.py`, `src/monitoring/drain_state_test.cc`.
