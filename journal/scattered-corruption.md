# An object was unreadable although each chunk had intact copies

- Found by: an independent tester (a model), core.
- Cause: One corrupt chunk failed a whole slice.
- Fix: A GET halves the range down to a chunk. Still open, and not attempted: repair does not combine chunks; a GET and a PUT restore the object.
- Cost: unmeasured.
- Test: `tests/regression/test_scattered_corruption.py`.
