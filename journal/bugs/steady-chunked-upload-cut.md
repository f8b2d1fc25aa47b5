# A steady chunked upload was cut off

**Found by:** an independent tester (a model), clients.

**How it showed:** `curl -T -` at 32 KiB/s, eight times `min_transfer_rate`, lost its connection after 20 s.

**Cause:** Beast's eager parser went on to the next chunk within one read, until the buffer of 1 MiB was full. Only a
finished read extends the deadline.

**Fix:** A read from the socket returns after each chunk.

**Cost:** At first [a slow path for short chunks](small-chunks-stall.md).

**Tests:** `tests/regression/s3/protocol/test_steady_chunked_upload.py`.
