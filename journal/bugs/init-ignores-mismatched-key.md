# `init` ignored a key that did not match its certificate

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** `init` kept a process's wrong or empty key, and with a wrong `ca.key` issued certificates that did not verify.

**Cause:** it checked only that the key file existed.

**Fix:** `HasMatchingKey` compares the pair. A process's wrong pair is reissued; a key that cannot be read is kept as before. A wrong
`ca.key` fails `init`, and fails `cluster up` only if that has to issue a certificate.

**Cost:** one more file read and key comparison per process; unmeasured.

**Test:** `tests/regression/operations/deployment/test_init_ignores_mismatched_key.py`.
