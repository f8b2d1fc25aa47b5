# Blocks that could not be salvaged stopped all other repair

- Found by: an independent tester (a model), reviewing the salvage. It was a regression of that change.
- How it showed: With 16 blocks zeroed in all copies on emulated hard disks, another block with one file left was not repaired in 200 s.
- Cause: A scan takes one disk access per damaged chunk, every retry scanned again, and these groups were first in the queue.
- Fix: Unreadable groups get at most half of the repair slots. `ScanCache` keeps scan results, with expiry times that limit
  repeated scans to about a tenth of a node's time. The first scan of a copy is as slow as before, also in `fsck`.
- Failed attempt: Counting only the groups that were unreadable when queued. Most become so during their turn.
- Cost: A copy whose read error was transient is verified again only once its result expires, after at least ten times the
  duration of its scan. Unmeasured.
- Test: `tests/regression/repair/salvage/test_unsalvageable_blocks_starve_repair.py`, `src/repair/scan_cache_test.cc`, `repair_queue_test.cc`.
