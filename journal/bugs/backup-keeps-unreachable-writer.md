# A backup kept an unreachable writer from resigning

**Found by:** an independent tester (a model), core.

**How it showed:** While no follower reached the writer, no PUT succeeded until a backup had ended, after 25 s.

**Cause:** Every checkpoint request counted as a follower's progress, whoever sent it.

**Fix:** It counts only if the caller is a member of the writer's generation, and has not fetched as a non-member since.

**Cost:** None known.

**Tests:** `test_writer_resigns_during_backups` in `tests/regression/metadata/partitions/test_unreachable_writer.py`.
