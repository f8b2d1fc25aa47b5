# Other users could list a disk's directory

**Found by:** an independent tester (a model), access control.

**Symptom:** Under a umask of 022, a directory of `disks` had mode 755, and its `identity` 644. Piece files were private.

**Cause:** Only `data_directory` got a `chmod`.

**Fix:** Each configured directory gets mode 0700 at start. On every disk, `pieces` and `incoming` get 0700, and small files
are written with 0600. A directory that only `disk add` has named keeps its own mode, since a mistyped path may be shared.

**Cost:** Unmeasured.

**Tests:** `tests/regression/node/disks/test_disk_directory_readable_by_others.py`.
