# `init` kept a certificate that had only the name with a final dot

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** after an upgrade and `init`, a TLS client that removes the final dot still reported a host name mismatch.

**Cause:** `IssueCertificate` wrote both forms of the name, but `IsCertificateValidFor` checked one.

**Fix:** both use `ListHostForms`.

**Cost:** such a certificate is reissued once. The old one stays valid.

**Test:** `tests/regression/operations/deployment/test_init_keeps_dotted_certificate.py`.
