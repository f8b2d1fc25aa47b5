# A completion published a part that no longer existed

**Found by:** an independent tester (a model), operator tools.

**How it showed:** A part was sent again after a backup, which deleted its first blocks. After the restore,
CompleteMultipartUpload got 200, and every GET failed.

**Cause:** A completion trusted the part records.

**Fix:** A part records the recovery under which it was stored. The gateway reads one byte of each extent of an earlier
part before it completes the upload, and answers `InvalidPart` if that fails. Discarding all earlier parts would lose
the intact ones. ListParts still lists such a part, and `fsck` names its block but not its upload.

**Cost:** One read for each extent of an upload that spans a restore, and a new field in `PartRecord`.

**Tests:** `tests/regression/restore/service/test_completion_publishes_lost_parts.py`.
