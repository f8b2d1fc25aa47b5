# GETs of an unreadable object blocked other decodes

- **Found by:** an independent tester (a model), clients.
- **Symptom:** With 256 clients on a stripe that lacked five pieces, GETs of a decodable object got 503.
- **Cause:** A decode that could not succeed kept its memory for 15 s.
- **Fix:** A failed decode returns its memory between attempts. Decodes that need a piece which is down or has failed
  run one at a time on each thread; they still run, because the cluster view may be wrong.
- **Cost:** Each attempt reads its pieces again. Unmeasured.
- **Tests:** `tests/regression/s3/reads/test_unreadable_object_blocks_decodes.py`.
