# An archiver of 0.1.0 reported healthy copies as damaged

**Found by:** an independent tester (a model), backup, restore and upgrade.

**How it showed:** With every other role upgraded, jobs under small writes reported up to 83 healthy copies as bad.

**Cause:** The archiver did not seal the blocks that it selected, so they grew while it read them.

**Fix:** No block is open while a process runs 0.1.0: the writer keeps format version 1 until then (`UpgradeGate`), and
gateways pack only at version 2. It knows a client of 0.1.0 by the history mark that its requests lack. It refuses the
jobs of such an archiver, and at version 2 all its transactions.

**Cost:** Small objects get blocks of their own until the upgrade ends, as under 0.1.0; unmeasured.

**Tests:** `tests/regression/operations/upgrade/test_old_archiver_damages_open_blocks.py`; `InitialReleaseArchiverTest`,
`ProcessVersionTableTest`.
