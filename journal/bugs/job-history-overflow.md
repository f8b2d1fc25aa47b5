# Ten jobs with stripe lists stopped every archiver

**Found by:** an independent tester (a model), metadata.

**How it showed:** After ten `--stripes-from` jobs of 10,000 stripes, each archiver exited with `RPC frame is too large`
as soon as it led.

**Cause:** Ended jobs kept their 1.8 MB lists, and `ListJobs` returned all jobs in one response.

**Fix:** `ListJobs` is paged, an ended job drops its list, and a new leader drops the lists of earlier versions. Paging
is on request (`is_paged`), because a client of an earlier version would take the first page for the whole list. A
review of the other responses found two more that can exceed 16 MiB: the cluster view, at 2,400 nodes of 100 disks, and
the live ranges of blocks with many holes. Both are paged now.

**Cost:** Not measured.

**Tests:** `RequestBoundsTest`, `ClusterViewPagesTest`, `tests/regression/archival/jobs/test_job_history_overflow.py`.
