# Files of open writes skipped the quarantine after a return to memory snapshots

**Found by:** a developer (a model), by reading, as the remainder of [K10](k10-rollback-skips-quarantine.md).

**Symptom:** if the voters returned to snapshots of their memory and every other process lost its mark, a write that was open in
the snapshots expired, and its files were deleted although it had been acknowledged. So were the outputs of open attempts.

**Cause:** only a change of branch led to the quarantine, and such voters keep their branch.

**Fix:** the delete is [conditional](deleted-block-drops-lost-appends.md), and the node decides. It deletes the file only if its
heartbeats have been answered without a gap of 5 s since the write was last renewed, because its marks would then have revealed a
rollback. Otherwise the file is quarantined. This assumes that voters cannot return to memory snapshots within 5 s. Quarantining
every expired write needs no such assumption, but was rejected: each gateway crash would keep three copies of its uploads in
progress for three days instead of ten minutes, and the same rule for appends would defeat `max_deleted_age`.

**Cost:** a crashed gateway's files stay for three days on a node that has also restarted or lost contact; unmeasured.

**Test:** `tests/regression/restore/quarantine/test_memory_snapshot_skips_quarantine.py` builds the state after such a rollback on real processes;
no real memory snapshot was taken. `src/metadata/delete_condition_test.cc`; `src/node/heartbeat_history_test.cc`.
