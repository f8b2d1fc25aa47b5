# GetObject refused a repeated unknown parameter

**Found by:** an independent tester (a model), S3.

**How it showed:** `?tag=a&tag=b` got 400.

**Cause:** The parser refused any repetition before the operation was known.

**Fix:** Repetitions are kept for the signature, and refused only if the operation does not ignore the parameter.

**Cost:** None.

**Tests:** `tests/regression/s3/protocol/test_repeated_query_parameter.py`.
