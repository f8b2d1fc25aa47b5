# An intact part was refused after a restore

**Found by:** an independent tester (a model), gateway fixes.

**How it showed:** With its nodes down, a completion got `InvalidPart`, after which clients abort the upload.

**Cause:** [The check of restored parts](completion-publishes-lost-parts.md) took every failed read for a loss.

**Fix:** It answers 503 unless the range is deleted, or deletes are unfrozen and the metadata has every replica as
damaged.

**Cost:** A deleted part whose block was in a stripe keeps getting 503, with its number, until it is uploaded again.

**Tests:** `test_unavailable_part_can_be_completed_later`.
