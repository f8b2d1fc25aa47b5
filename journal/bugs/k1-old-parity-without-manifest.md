# A restore could not use the parities of 0.1.0

**Found by:** an independent tester (a model), backup, restore and upgrade.

**How it showed:** After an upgrade, two lost nodes and a restore before the first `fsck`, 28 of 200 objects were
unreadable.

**Cause:** Only `fsck` and the scrub stored the manifests that 0.1.0 did not write.

**Fix:** Each upgraded archiver, also a standby beside a leader of 0.1.0, stores them node by node without reading
payload, and records each finished node. `status` shows the upgrade until then. An archiver reports health only after
its first passes or 10 s, so a small cluster is finished when its restart is. Upgraded metas refuse the archival of a
0.1.0 archiver. `fsck --force-unfreeze` refuses while objects are unreadable and an orphan of 0.1.0 lacks a manifest. A
backup that predates stripes of 0.1.0 still cannot use them if the metadata is lost before that pass: nothing else
records their blocks.

**Cost:** One synced file and one stripe lookup for each old parity, outside the cap; unmeasured. No archival from the
metas' upgrade to the archivers'. A new method and a new field of the node record.

**Tests:** `tests/regression/restore/fsck/test_old_parity_without_manifest.py`.
