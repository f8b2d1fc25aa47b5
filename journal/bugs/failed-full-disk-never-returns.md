# A failed disk that was full never returned

**Found by:** a model that read the code.

**Symptom:** A disk stayed `failed` after its fault had ended, while its file system had no free block.

**Cause:** The probe before reopening it had to write a file.

**Fix:** A lack of space passes the probe if the file system reports that it is full. A disk that reports space and creates
no file stays failed.

**Cost:** Unmeasured.

**Tests:** `tests/regression/node/disks/test_failed_full_disk_never_returns.py`.
