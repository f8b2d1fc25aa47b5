# Last replicas on a read-only disk were never copied

- Found by: an independent tester (a model), disks.
- Cause: Every failed disk counted as unreadable.
- Fix: `ServesReads` decides for repair, scrub, fsck and status, from the errno text in the disk's cause.
- Cost: unmeasured.
- Test: `tests/regression/repair/rebuild/test_read_only_disk_is_no_repair_source.py`.
