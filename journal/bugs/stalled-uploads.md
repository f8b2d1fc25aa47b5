# Uploads that stalled midway locked a gateway

**Found by:** an independent tester (a model), S3 and connections.

**How it showed:** One key sent 64 KiB on each of 4,160 PUTs, and another key got 0 of 20 GETs.

**Cause:** Received bytes earned up to 128 s before a stall, as a download's do for its receive window.

**Fix:** An upload earns 5 s at most.

**Cost:** On a full gateway, an upload that pauses for 5 s can be evicted.

**Tests:** `TransferAllowanceTest`, `test_uploads_that_stall_after_some_bytes_give_way`.
