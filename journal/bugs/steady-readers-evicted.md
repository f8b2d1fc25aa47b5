# Silent connections evicted steady downloads

**Found by:** an independent tester (a model), S3 and connections.

**How it showed:** At `max_connections = 64`, 50 keyless connections a second truncated 24 of 56 downloads at 32 KiB/s.

**Cause:** Idle connections younger than a second were all spared, and a slow reader looks stalled during its first
wait.

**Fix:** A connection that has sent nothing for 100 ms goes first. Sparing only 32 young connections was tried first, and
[reset new clients](young-connections-evicted.md). Still open: until its receive window first reopens, the server cannot tell a
slow reader from a stalled one. So a full gateway can evict it for a connection that sends bytes, or if none is idle. Sparing
both lets one key lock the others out for minutes.

**Cost:** Not measured.

**Tests:** `test_silent_connections_evict_no_steady_reader`; its case with a full gateway is an expected failure.
