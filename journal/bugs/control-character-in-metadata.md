# Metadata with a control character made an object unreadable for Node.js

**Found by:** an independent tester (a model), clients.

**How it showed:** A presigned upload with NUL in `x-amz-meta-a` got 200. Each GET then had an invalid header, which the
JavaScript SDK refused. A line break was returned as a space.

**Cause:** Values from the query bypass the HTTP parser, and the response replaced only CR and LF.

**Fix:** A write with a control character other than the tab in such a parameter gets `400 InvalidArgument`. A response
has spaces in their place, for objects that are already stored and for `response-*` parameters.

**Cost:** One more pass over each response header; unmeasured.

**Tests:** `tests/regression/s3/protocol/test_header_values_in_query.py`.
