# A stalled DeleteObjects held 12 MiB

**Found by:** an independent tester (a model), S3.

**How it showed:** 100 clients that sent a key of 2 MiB and read nothing added 1,235 MiB to the gateway.

**Cause:** The response repeated the key, escaped, while the body and the parsed document stayed in memory.

**Fix:** A key beyond 16 KiB fails the request, and the body is freed once it is parsed. Valid keys can also escape to 5
MiB, so the results of DeleteObjects and of all listings are sent in chunks from 512 KiB on. The script now adds 21 MiB.

**Cost:** Not measured.

**Tests:** `tests/regression/s3/size_limits/test_delete_objects_memory.py`, `tests/regression/s3/protocol/test_long_xml_responses.py`.
