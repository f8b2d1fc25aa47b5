# The check of a rolling upgrade refused a documented truncation

**Found by:** a developer and an independent tester (models).

**Symptom:** `tools/check_rolling_upgrade.py` sometimes failed with one truncated GET; in 1 of 5 recorded runs from 0.1.0.

**Cause:** The tool accepted no failed request, but [a GET may be truncated](../../docs/s3.md) if its object is replaced or deleted.
In the recorded run, a gateway of 0.1.0 served a 5 MB object. A PUT of the same key started 6 ms before the GET and was
acknowledged 2 ms before the client saw the truncation, and the gateway logged "block is deleted". No release keeps a
replaced object for its readers.

**Fix:** The tool accepts a connection that closed early only if its bytes were correct and the key's history is
linearizable with another value during the body's transfer. The product is unchanged.

**Test:** `test_truncated_get_needs_a_concurrent_write` in `tests/integration/test_audit.py`.
