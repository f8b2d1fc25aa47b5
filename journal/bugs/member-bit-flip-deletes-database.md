# A flipped bit in MEMBER deleted an intact database

**Found by:** an independent tester (a model), recovery.

**How it showed:** The voter deleted its database without a warning and started at index 0.

**Cause:** `MEMBER` had no checksum, and every database but the named one was deleted, even if that one did not exist.

**Fix:** `MEMBER` starts with a CRC32C, in a field that earlier releases ignore. For files without one, a missing
database beside another stops the voter.

**Cost:** Seven bytes.

**Tests:** `DataDirectoryTest`, with every bit flip and truncation;
`tests/regression/metadata/corruption/test_member_bit_flip_deletes_database.py`.
