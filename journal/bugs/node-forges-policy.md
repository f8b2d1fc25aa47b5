# A node's certificate forged policy records

**Found by:** an independent tester (a model), review of the recovery of revocations.

**Symptom:** after the restore of a backup of 0.2.0, one node's certificate revoked keys and set shares.

**Cause:** metadata without a secret accepted any record.

**Fix:** a record whose signature does not match is accepted only during a recovery, once a majority of the active nodes (at
least two) has returned it (`src/metadata/policy_votes.h`). A signature by a voter's certificate was rejected, because it does not
outlast a replacement of the CA.

**Cost:** the certificates of a majority of the nodes can forge a record during a recovery, also if the metadata has a secret.
Each node can add about 1 MiB of candidates to the metadata until the recovery ends. Unmeasured.

**Test:** `tests/regression/restore/keys/test_policy_recovery.py`; `src/metadata/policy_test.cc`.
