# A download holds its object's whole record

**Found by:** an independent tester (a model), S3 clients.

**How it showed:** Each of 100 slow GETs of an object of 51,200 blocks held 5.6 MiB beyond `buffer_memory`, against 0.1
MiB with 800 blocks. With 143,360 blocks, range GETs reached 30 to 50 a second, and 12 of 808 got 503 with 256 clients.
No byte was wrong.

**Cause:** LookupObject returns every extent whatever the range, and the gateway keeps the response for the whole
transfer.

**Fix:** Open, and not attempted. The extents would have to be paged, with a check that the object is unchanged.

**Cost:** None.

**Tests:** tests/regression/test_download_holds_whole_record.py, an expected failure.
