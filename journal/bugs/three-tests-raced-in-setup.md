# Three tests raced in their setup

**The hung fsync** (`tests/lab/test_emulated_disk.py`) blocked a CI run until its disk process was killed. The test and its child both call
`fsync` on one file. When the test's call came first, the child waited for the inode's lock, in state D at `fuse_fsync`, and could not be
killed; the timeout then left the fault in force. The test now waits until the child is inside its call, and always ends the fault.

**The node that returns in time** (`tests/integration/test_repair.py`) listed three files that were deleted a moment later: the replicas of
a block with one frame and no object. I first blamed a lagging append, but the gateway had logged none. By reading: an upload began in a block that the job had sealed and ended in a
new one. It was repeated, and the new block was deleted at the reclaimer's next poll. `fsck` and every read had passed. The test now takes its list once exactly the blocks' files exist.
The same three deletes once reached the stop point `copies-deleted` of `tests/support/stop_points.py` before its job, which froze the wrong archiver. It now waits for them too.

**The partition of 3.5 s** (`tests/regression/archival/jobs/test_stall_aborts_stripes.py`) had three aborted attempts. The test ran `set-share` just
after the heal, to finish sooner. That ends the session of a node that does not confirm its rates within 2 s. One node's tasks failed 2.02 s after the
command, and its control connection, in TCP's backoff, timed out later still. The product now spares the session unless a cap falls, and the test
raises the share again.

All keep their assertions.
