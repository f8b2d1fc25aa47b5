# A download holds its object's whole record

**Found by:** an independent tester (a model), S3 clients.

**How it showed:** Each of 100 slow GETs of an object of 51,200 blocks held 5.6 MiB beyond `buffer_memory`, against 0.1
MiB with 800 blocks. With 143,360 blocks, range GETs reached 30 to 50 a second, and 12 of 808 got 503 with 256 clients.
No byte was wrong.

**Cause:** LookupObject returns every extent whatever the range, and the gateway keeps the response for the whole
transfer.

**Fix:** With `allows_partial`, LookupObject answers for a record of over 16 KiB with a page: at most 512 extents of the
requested range, and only the requested part. It finds them without decoding the others. GET, HEAD, both kinds of copy,
GetObjectAcl and GetObjectTagging ask for pages, and ObjectReader looks up the next one when it needs it. A later page counts only if the object has
the same first extent, etag and size. The hash of the record would not do: a copy onto itself that replaces the
attributes changes it, and would cut off downloads. An earlier `meta` ignores the field, and its whole record serves as a page.

**Cost:** One more lookup for each 512 extents, and for a suffix range or a failed `If-Range` outside the first page. A
download of over 512 extents whose object is replaced or deleted now ends at its next page, even if its packed blocks
still hold the bytes. The record is still one stored value, which `meta` reads and scans for each lookup.
With 143,360 blocks and 256 clients, on a loaded machine, range GETs of 10 KB reached 738 a second, against 40 with the
previous gateway (one run each). The cost to a whole download was not measured apart from the load.

**Tests:** tests/regression/s3/size_limits/test_download_holds_whole_record.py and test_paged_object_records.py; `ObjectReader*` in
slice_reader_test.cc; `PartialLookupReturnsABoundedPageOfALargeRecord`; `IndexHasEveryFieldOfBothStoredForms`.
