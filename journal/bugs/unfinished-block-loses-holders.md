# A slow PUT lost the holders of its unfinished block one at a time

**Found by:** An independent tester (a model), clients.

**Symptom:** A PUT at 8 KiB/s got 503, "block is deleted", after the three holders of its current block were killed 8 s apart.

**Cause:** The gateway rewrote only finished blocks. The synced prefix of the current one moved only when the next append
failed, minutes later.

**Fix:** The same check rewrites the synced prefix while no slice is being appended. The error for a lost prefix says that no
copy is readable.

**Cost:** The next slice waits for such a rewrite. Time is unmeasured.

**Test:** `tests/regression/s3/writes/test_open_write_faults.py`.
