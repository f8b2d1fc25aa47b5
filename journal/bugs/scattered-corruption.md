# Corruption at different offsets of all copies was never repaired

- Found by: an independent tester (a model), core.
- How it showed: With one flipped byte in each replica, or in five pieces, a GET failed, nothing was repaired, and `fsck` reported
  an unreadable object, although every chunk had intact copies.
- Cause: One corrupt chunk failed a whole slice of a GET, and repair and `fsck` used a copy only if all of it was intact.
- Fix: A GET halves the range down to a chunk. For repair and `fsck`, a node lists the intact chunks of a damaged copy. Repair then
  gives each holder a coefficient for each run of chunks (0: not read), and one chain sums them. The number of flows is therefore
  independent of the number of damaged ranges. The commit checks the block's checksums, and only then drops a damaged copy.
  The read errors of such a scan do not count toward the failure of the disk.
- Cost: Two additions to the node protocol; older nodes list no chunks and refuse the task. A block that cannot be salvaged has its
  damaged copies [read repeatedly](unsalvageable-blocks-starve-repair.md). Unmeasured.
- Test: `tests/regression/repair/salvage/test_scattered_corruption.py`, `src/repair/salvage_test.cc`.
