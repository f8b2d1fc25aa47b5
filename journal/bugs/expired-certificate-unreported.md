# An expired certificate gave no error

**Found by:** a developer (a model).

**Symptom:** A gateway with an expired or not yet valid `tls_certificate` started, was healthy and logged nothing, while
every client that verified it failed.

**Cause:** Only the CA's dates were checked, only by server roles, and the error named neither the file nor the dates.

**Fix:** `net/certificate_validity.h` makes one error with the file, its dates and the current time. Every role and command
refuses to start with an expired cluster certificate or CA, with which it could not connect anyway. A gateway checks each
certificate of its HTTPS chain every second, and reports it in the log and on `/health`. `cluster up` prints such lines of
`/health`, also those on a node's disks.

**Rejected:** Refusing to start the gateway, or failing its `/health`. Gateways usually share the certificate, so behind a load
balancer that does not verify it, a working service would stop at the expiry or the next restart. A gateway whose own clock is
wrong would stop too.

**Cost:** Parsing the chain once a second; unmeasured.

**Tests:** `tests/integration/test_certificates.py`.
