# A wrong checksum in an indented trailer was ignored

**Found by:** an independent tester (a model), S3 and connections.

**How it showed:** A PUT with the aws-chunked trailer ` x-amz-checksum-crc32:WRONG` was stored.

**Cause:** The name kept its space, and matched no checksum.

**Fix:** Names are trimmed, as values are.

**Cost:** Not measured.

**Tests:** `test_wrong_checksum_stores_nothing[indented-aws-trailer]`.
