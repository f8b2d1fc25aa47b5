# Silent connections evicted steady downloads

**Found by:** an independent tester (a model), S3 and connections.

**How it showed:** At `max_connections = 64`, 50 keyless connections a second truncated 24 of 56 downloads at 32 KiB/s.

**Cause:** Idle connections younger than a second were all spared, and a slow reader looks stalled during its first
wait.

**Fix:** Only a few young idle connections are spared. Still open: if signed requests hold over 15 in 16 connections, a
slow reader can be evicted before its receive window first reopens. The server cannot tell it from a stalled one until
then, and sparing both lets one key lock the others out for minutes.

**Cost:** Not measured.

**Tests:** `test_silent_connections_evict_no_steady_reader`; its case with a full gateway is an expected failure.
