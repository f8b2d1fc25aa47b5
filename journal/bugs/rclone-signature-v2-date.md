# rclone could not use Signature Version 2

**Found by:** an independent tester (a model), S3.

**How it showed:** `rclone --s3-v2-auth` always got 403.

**Cause:** Its `Date` ends in `UTC`. A request for `/bucket` also had to be signed as `/bucket/`.

**Fix:** Both forms of each are accepted.

**Cost:** None.

**Tests:** `tests/regression/s3/protocol/test_rclone_signature_v2_date.py`.
