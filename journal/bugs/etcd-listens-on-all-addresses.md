# etcd listened on every address

**Found by:** an independent tester (a model), operator's tools.

**How it showed:** With `host = "localhost"`, ten listeners were on `*`.

**Cause:** etcd binds only to IP addresses, and a name was replaced by 0.0.0.0.

**Fix:** The name is resolved as for the other listeners.

**Cost:** One lookup for each generation; unmeasured.

**Tests:** `tests/regression/operations/deployment/test_etcd_listens_on_all_addresses.py`.
