# A hung disk on the writer stopped all PUTs

**Found by:** an independent tester (a model), metadata.

**How it showed:** Every PUT got 503 with `eligible_nodes=0` until the disk returned.

**Cause:** The old writer waited for its disk, never learned that it was replaced, and kept answering heartbeats.

**Fix:** The guard stops a writer once a later one is known or a disk operation has taken 3 s. A stalled voter does not
take over, and `/health` and `metadata status` report it.

**Cost:** Unmeasured.

**Tests:** `tests/regression/metadata/restarts/test_hung_writer_disk.py`.
