# Readable objects got 503 for lack of decode memory

**Found by:** An independent tester (a model), clients.

**Symptom:** With 400 clients on one gateway thread, up to 4% of the GETs of an archived object got 503, and 19% with its
holder down.

**Cause:** A read that preferred a decode sent nothing until it had memory, not even to a healthy copy. Waiting reads polled
in no order, and the wait counted towards the timeout of 15 s.

**Fix:** Without memory, a read asks a live copy. If there is none, it queues for memory in order of arrival, and that time
does not count.

**Cost:** Such a GET can take longer than 15 s. Otherwise unmeasured.

**Test:** `tests/regression/s3/reads/test_decode_memory_starvation.py`.
