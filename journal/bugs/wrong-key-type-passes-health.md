# A gateway with a key of another type was healthy and served nobody

**Found by:** an independent tester (a model), operator tools.

**How it showed:** With an ECDSA `tls_certificate` and an RSA `tls_private_key`, `/health` answered 200 and every
handshake failed. Also, `init` did not reissue a pair whose key file was gone.

**Cause:** OpenSSL keeps one slot for each key type, and compares a key only with a certificate in its slot. `init` read
only the certificate.

**Fix:** Every TLS context checks its key, and `init` reissues a certificate without a key.

**Cost:** None.

**Tests:** tests/regression/operations/monitoring/test_wrong_key_type_passes_health.py.
