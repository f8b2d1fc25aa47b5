# A voter never rejoined while the writer could not connect to it

**Found by:** an independent tester (a model), core.

**How it showed:** A restarted voter followed the writer but stayed out. The loss of two others then stopped the service.

**Cause:** Only the writer proposed a rejoin, and it needs the requester and all of its followers in its own probe.

**Fix:** After three such refusals the voter asks the serving members in turn. One that is not the writer proposes only if it
reaches the writer, and as many voters as the requester does. The quorums and the delay after repeated restarts are unchanged.

**Cost:** `RejoinRequest` has another field; no release has that call. Such a rejoin starts some seconds later than another.

**Tests:** `test_voter_rejoins_although_writer_cannot_connect` in `tests/regression/metadata/partitions/test_unreachable_writer.py`.
