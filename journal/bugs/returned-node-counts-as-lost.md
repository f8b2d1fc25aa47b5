# Repair dropped the copies of a node that had just returned

**Found by:** a developer (a model), as a failure of a stricter test in one of four runs of the suite.

**How it showed:** Repair dropped the ten intact replicas of a node that had returned 0.2 s before, and then copied each
to that node twice. No block fell below three copies.

**Cause:** The table of outages was updated on a timer, and the topology at each change. In between, the node counted as
lost and as a destination.

**Fix:** The repairer updates both together.

**Cost:** Not measured.

**Tests:** `test_returning_copies_stay_under_a_running_leader`, which fails only if a step falls between the two
updates.
