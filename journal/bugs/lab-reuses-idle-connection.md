# One GET of a lab run ended without a response

**Found by:** a developer (a model), while measuring lab-real-night with seed 9201.

**How it showed:** One of 48,575 reads got the end of the stream 0.55 ms after it was sent. Five other runs had no
failed request. The logs were not kept.

**Cause:** Unconfirmed. The lab's client reused connections of any age and never retries, and the gateway closes a
connection after 60 idle seconds, so the two can meet. With `idle_timeout = "500ms"` and pauses of 495 to 505 ms, that client
got the same error in 36 of 1,000 GETs from 8fa0922 and in 32 from e8d2eb8, and a reset in 5 and 1. With pauses of 450 to
480 ms none failed.

**Fix:** The client reuses no connection that has been idle for 30 s. It still never retries, so any other silent close
still counts as a failure.

**Cost:** None.

**Tests:** None: the race lasts under a millisecond.
