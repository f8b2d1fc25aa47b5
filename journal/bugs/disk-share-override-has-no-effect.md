# A share for a disk changed the forecast but not the job

- **Found by:** an independent tester (a model).
- **Symptom:** `archive plan` fell from 9.7 s to 0.9 s, and the job took as long as before.
- **Cause:** `set-share --link` accepted `NODE.disk`, but nodes receive only `disk_share`.
- **Fix:** It is refused. A stored override is ignored and can be reset.
- **Cost:** None known.
- **Tests:** `test_disk_share_override_has_no_effect.py`, `ShareOverridesTest`
