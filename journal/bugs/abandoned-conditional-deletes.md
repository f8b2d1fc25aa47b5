# Abandoned DeleteObjects requests locked a gateway

**Found by:** an independent tester (a model), S3 and connections.

**How it showed:** After 4,160 requests with 1,000 conditional keys each were closed, no GET succeeded for 40 s.

**Cause:** Each key is a transaction, and nothing checked that the client was still there.

**Fix:** The request ends before its next key once the client has left.

**Cost:** Not measured.

**Tests:** `test_conditional_deletes_end_when_their_client_leaves`.
