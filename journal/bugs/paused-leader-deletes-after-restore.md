# A paused leader deleted live replicas after a restore

**Found by:** an independent tester (a model), operator tools.

**How it showed:** An archiver leader was frozen with queued deletes, and resumed after a restore and its unfreeze. It
deleted 20 to 99 files of live copies at `Redundancy full`, and the loss of one node then made objects unreadable.

**Cause:** A delete carried no epoch. That was safe while tombstones were final, but a recovery revokes them.

**Fix:** A node executes a delete only under the epoch of its latest heartbeat, which every recovery changes. A check in
the leader would leave the deletes in its sockets.

**Cost:** A new field in `DeleteCopiesRequest`. The deletes of an archiver that still runs 0.2.0 or earlier are not
checked.

**Tests:** `TaskServiceTest.ADeleteOfAnotherEpochIsRefused`,
`tests/regression/restore/quarantine/test_paused_leader_deletes_after_restore.py`.
