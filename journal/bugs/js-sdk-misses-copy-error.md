# The JavaScript SDK took a failed copy for a success

**Found by:** an independent tester (a model), clients.

**How it showed:** A copy to a key of 330 CJK characters failed after its 200 had been sent, and version 3.750.0 of the
SDK resolved.

**Cause:** That SDK looks for `</Error>` in the first 3,000 bytes, and the percent-encoded `Resource` made the document
longer.

**Fix:** An error that follows a 200 has no `Resource`.

**Cost:** None.

**Tests:** `tests/regression/s3/protocol/test_late_copy_error_is_short.py`.
