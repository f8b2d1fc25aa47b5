# Voters with a zero-padded or short IPv4 `host` elected no writer

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** with `host = "192.0.2.001"` or `"127.1"`, `init` succeeded and the voters proposed generations without end.

**Cause (by reading):** the C library resolves these forms, but the certificate has them as DNS names, and etcd and gRPC parse
addresses by rules of their own.

**Fix:** `init` refuses such a `host` for a voter, and prints the address that it denotes (a leading zero means octal). Other roles,
loading a configuration, and a voter that has that `host` in the directory's `stripeline.toml` are not checked, since such a cluster
may be running. Rewriting the address was rejected: old and new voters would give etcd different peer URLs during an upgrade.

**Cost:** `init` also parses the previous configuration; unmeasured.

**Test:** `tests/regression/operations/deployment/test_padded_ipv4_host.py`.
