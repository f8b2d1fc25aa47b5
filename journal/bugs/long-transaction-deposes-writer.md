# One DeleteObjects deposed each metadata writer in turn

**Found by:** an independent tester (a model), metadata.

**How it showed:** A request that named an object of 40,960 blocks 1,000 times held the writer's event loop for 8 s, on
every retry.

**Cause:** Only the bytes that a transaction writes were limited, not those that it decodes.

**Fix:** A transaction counts the object records that it decodes. Past 512 KiB, DeleteObjects returns the remaining keys
to the gateway, and a group commit returns its remaining writes. The writer also closes a batch after 50 ms of
transactions, so that many separate requests cannot hold the event loop either.

**Cost:** A DeleteObjects of large objects is several transactions; S3 promises no atomicity across its keys.

**Tests:** `RequestBoundsTest`, `tests/regression/s3/size_limits/test_long_transaction_deposes_writer.py`.
