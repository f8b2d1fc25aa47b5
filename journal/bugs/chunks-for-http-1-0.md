# An HTTP/1.0 client got chunks

**Found by:** an independent tester (a model), S3 and connections.

**How it showed:** A listing over 512 KiB came with `Transfer-Encoding: chunked`.

**Cause:** Long XML responses are streamed, whatever the request's version.

**Fix:** For HTTP/1.0, the end of the connection ends the body.

**Cost:** Not measured.

**Tests:** `test_bucket_list_spans_pages`.
