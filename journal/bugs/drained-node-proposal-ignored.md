# fsck ignored the compacted files of nodes that had been declared lost

**Found by:** an independent tester (a model), adoption fixes.

**How it showed:** The holders of compacted blocks were drained while down, and returned after the freeze. 99 of 100
objects stayed unreadable.

**Cause:** Only `fsck` [adopts a shortened file](node-replaces-block.md), and outside a freeze it skipped drained nodes.

**Fix:** After any recovery it checks a running drained node that has files.

**Cost:** None.

**Tests:** tests/regression/restore/fsck/test_compacted_files_after_restore.py.
