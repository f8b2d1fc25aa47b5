# Three tests raced with the product's recovery

**Found by:** CI, and test runs under load.

**How it showed:** `test_archive_bad_disks.py` saw no failed attempt; `test_node_disk.py` and `test_rack_spread.py` each
failed once.

**Cause:** A node recreates a removed `incoming/` within a second, sometimes before the job's first attempt. Repair
moved all copies off a node that a slow test had stopped. In the third, by reading, repair copied to the first nodes
that returned.

**Fix:** The unwritable directory is now one that a node cannot notice or recreate, and the removed one has a test of its
own. The second test gives its node a copy before each stop, and its case of a replaced disk has three nodes, so repair
runs without another destination. The third runs with and without a leader, and with one allows a replaced file for each
copy that repair logged. That would pass a needless copy, so another case starts each rack's holder first and allows none.
Stopping the archivers in both was tried first; an independent check found that weaker.

**Cost:** None.

**Tests:** Those three files.
