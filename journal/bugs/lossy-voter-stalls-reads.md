# A follower with a lossy link stalled reads and writes

**Found by:** an independent tester (a model), histories.

**How it showed:** With 35% loss on one follower, GETs stalled for up to 4.5 s and PUTs for up to 9.4 s.

**Cause:** Its etcd reads failed, so it proposed generations of whichever three voters had answered it.

**Fix:** A member whose local etcd answers asks for no generation while it follows a working writer. No voter proposes
while another reports a serving generation. The writer proposes each rejoin, and refuses one with fewer voters than
follow it.

**Cost:** One more probe for each rejoin; unmeasured.

**Tests:** `tests/regression/metadata/partitions/test_lossy_voter_stalls_reads.py`.
