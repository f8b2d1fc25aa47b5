# `fsck` took a draining node that had run through the restore as lost

**Found by:** an independent tester (a model), late fixes.

**How it showed:** Nodes with the only compacted files kept running through a restore, and were drained and stopped.
`fsck --force-unfreeze` ended the freeze with six unreadable objects.

**Cause:** [The check](drain-before-fsck-loses-objects.md) relied on a registration since the restore, and a running
node that the backup has does not register again.

**Fix:** A drain records whether its node was running.

**Cost:** A node that is drained within seconds of its loss counts as having run. One new field.

**Tests:** tests/regression/restore/fsck/test_running_node_drain_ends_freeze.py.
