# One absent disk blocked the repair of other pieces

- Found by: an independent tester (a model), data path.
- Cause: Decode inputs were checked by node only.
- Fix: `StripePiece::is_source` follows `IsReadable`.
- Cost: unmeasured.
- Test: `tests/regression/repair/rebuild/test_decode_reads_absent_disk.py`.
