# A writer that only voters reached stopped all PUTs

**Found by:** an independent tester (a model), metadata.

**How it showed:** No PUT succeeded for the 45 s of the partition.

**Cause:** Replicas only redirected to the writer.

**Fix:** A client whose writer has answered nothing for 0.5 s, not even a probe, asks another replica to forward the
request. The writer authorizes it as the original client's. The writer stays, so nothing flaps.

**Cost:** One more hop during the fault; unmeasured. Client, replica and writer must all be upgraded.

**Tests:** `tests/regression/metadata/partitions/test_writer_cut_off_from_clients.py`.
