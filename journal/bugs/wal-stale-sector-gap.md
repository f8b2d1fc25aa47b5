# A zeroed sector in the write-ahead log left a gap

**Found by:** an independent tester (a model), metadata.

**How it showed:** After a restart the voter was healthy, and 148 of 1,520 GETs of acknowledged objects gave 404.

**Cause:** RocksDB takes a zeroed header for preallocated space, skips the rest of its block and replays the next.

**Fix:** `CheckRecovery` finds the first missing sequence number, and the replay ends there. The voter counts as an old
disk and catches up. It does not stop, because a power cut can leave such a hole among unsynced writes.

**Cost:** See [manifest-tail-gap.md](manifest-tail-gap.md).

**Tests:** `AHoleInTheWriteAheadLogEndsItsReplay`; `tests/regression/metadata/corruption/test_wal_stale_sector_gap.py`.
