# A disk's identity was written to its empty mount point

**Found by:** an independent tester (a model), disks.

**Symptom:** A disk was unmounted while its node waited for `meta` to accept it. The mount point became that disk, and
received 40 copies.

**Cause:** `OpenDisk` wrote the identity without looking at the directory again.

**Fix:** `SaveDiskIdentity` checks and writes through one descriptor of the directory, so no mount can come in between;
so does the first identity of an empty directory. The identity is checked again once the store is open. A disk that is
gone counts as `absent`.

**Cost:** Two more reads of the identity for each opening. A node needs `/proc`.

**Tests:** `tests/regression/node/disks/test_identity_written_to_mount_point.py`; `src/node/disk_identity_test.cc`.
