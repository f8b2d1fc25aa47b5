# `maintenance start` ignored a voter that was down

**Found by:** An independent tester (a model), disks.

**How it showed:** With one voter down, the maintenance of a rack with two voters was accepted. Switching it off stopped
the cluster.

**Cause:** The check counted only the voters on hosts in maintenance. It could not know the rack of a voter without a
node.

**Fix:** If the maintenance includes a voter, the command probes the others, and counts those that are unreachable,
stalled or no member. A meta may declare a `rack`; one that shares no host with a node and declares none is assumed to
stay on.

**Cost:** Not measured.

**Tests:** tests/regression/repair/maintenance/test_maintenance_ignores_down_voter.py.
