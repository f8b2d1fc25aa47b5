# Stalled GETs locked a gateway

**Found by:** an independent tester (a model), reports.

**How it showed:** A read-only key stalled `max_connections` downloads, and another key got no answer in 40 s.

**Cause:** Only idle connections were evicted, and a stalled download has minutes of allowance.

**Fix:** At the limit, a transfer that has fallen behind gives way. The hard part is that a reader at 4 KiB/s sends no
signal until its receive window reopens, which can take half a minute. So a reader earns time once it has resumed, a
connection on which the kernel still sends is spared, the key with the most stalled connections gives way first, and
within it the middle one by age. Evicting the oldest would hit a slow reader that began before the flood, and the newest
one that began after it. A shorter timeout would cut off slow readers when the gateway is not full.

**Cost:** On a full gateway with no idle connection, a slow reader can be evicted before its window first reopens.

**Tests:** `ConnectionTableTest`, `TransferAllowanceTest`, `tests/regression/s3/overload/test_stalled_downloads.py`.
