# A recovered nightly job ran after its window

- **Found by:** an independent tester (a model).
- **Symptom:** Archivers that restarted after the window committed stripes for a second.
- **Cause:** The deadline was first checked after 1 s, in a loop that also waits for the metadata service.
- **Fix:** The job checks the deadline before it selects and before each run, and a separate timer stops it.
- **Cost:** None known.
- **Tests:** `test_nightly_job_runs_after_window.py`
