# `--prefix` with `--unread-for` counted other blocks

- **Found by:** an independent tester (a model).
- **Symptom:** A prefix without objects selected 24 blocks, all `recently-read`.
- **Cause:** The metadata service counts read blocks before the archiver applies the prefix to packed blocks.
- **Fix:** With a prefix, the archiver lists such a page again without the read rule and counts the difference
  itself. That also works with older metas.
- **Cost:** A second request for each page with read blocks. Unmeasured.
- **Tests:** `test_prefix_counts_other_blocks.py`
