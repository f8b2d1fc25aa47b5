# A copy whose client had left overwrote a later PUT

**Found by:** an independent tester (a model), clients.

**How it showed:** A client closed its connection 0.2 s into a CopyObject of 512 MiB, and a PUT to the destination got 200.
Almost 3 s later the copy committed over it.

**Cause:** A PUT notices a closed connection when it reads its body. A copy has no body, and never checked.

**Fix:** `CopySource` checks the connection before each slice and at its end, for CopyObject and UploadPartCopy. A copy whose
client leaves after that, during the last block's writes or the commit, can still take effect, as any write without a response can.

**Cost:** One `poll` per slice; unmeasured. A copy that outlasts its client's timeout no longer completes unobserved.

**Tests:** `tests/regression/s3/consistency/test_abandoned_copy_overwrites_put.py`.
