# Concurrent listings added gigabytes to every voter

**Found by:** an independent tester (a model), reports.

**How it showed:** 128 concurrent ListMultipartUploads raised each voter's peak by 750 to 2,024 MiB.

**Cause:** A page carried each upload's stored headers, and a voter built the response of every pending query.

**Fix:** A page omits the headers. For any query, a large response needs room in its connection's budget; without room
it is discarded and built again later. A query that has waited 2 s is refused. Reserving before the query runs was
rejected, since the size is unknown and small lookups would wait behind listings. A listing of large object records ends
after 32 MiB of them, and the cluster view has threads of its own. The script's voters now grow by at most 9 MiB.

**Cost:** Under memory pressure a large query runs twice. Not measured.

**Tests:** `tests/regression/s3/size_limits/test_meta_listing_memory.py`, `ResponseBudgetTest`, `RequestBoundsTest`.
