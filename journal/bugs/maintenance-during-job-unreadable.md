# Stripes were committed onto racks in maintenance

**Found by:** An independent tester (a model), disks.

**How it showed:** `maintenance start r0 r1` was accepted during a job. With the racks off, 5 of 10 stripes were
unreadable.

**Cause:** The command saw only committed copies, and no commit considered maintenance.

**Fix:** `meta` refuses a stripe, repair or compaction with a piece or new copy on a node in maintenance, and a written
block with all its copies there. Such copies no longer justify the deletion of spares or surplus replicas. The command
checks again after it has set the maintenance, which covers commits during its first check; a refusal then restores the
previous end times. Metas of earlier releases do not refuse these commits.

**Cost:** The command reads the nodes' copy index twice, stripes in flight are sent again, spares stay while a piece is
in maintenance, and a PUT in flight to three such nodes gets 503. Not measured.

**Tests:** src/metadata/maintenance_test.cc, tests/regression/repair/maintenance/test_maintenance_during_job_unreadable.py.
