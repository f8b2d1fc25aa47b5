# A job failed right after `drain --cancel`

**Found by:** a developer (a model), through an intermittent test failure.

**Symptom:** On 14 nodes, a job that started just after a drain was cancelled failed with "cluster is too small for a
stripe".

**Cause:** The leader judged the job by its last poll of the cluster view, in which the node was still drained.

**Fix:** The leader reads the view again before it starts a job on request.

**Cost:** One more read of the view for each such job; unmeasured.

**Tests:** The setup of `tests/regression/archival/jobs/test_stripe_commits_without_parities.py`, which failed this way in one of two runs.
