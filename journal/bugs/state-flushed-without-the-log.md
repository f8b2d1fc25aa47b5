# An intact database was refused because only its state had been flushed

**Found by** one chance failure of `RecoveryCheckTest.CheckpointsDuringWritesAndTrimsPass` at a load of 116: "the MANIFEST is damaged, as the state is ahead of the log".

**Cause.** A large entry is written as its log record, then its mutations in parallel batches, then its position. RocksDB's atomic flush skips a column family whose memtable is empty.
After one flush between the first two steps, a second between two batches therefore flushes the state alone. A checkpoint or a crash before the position then
leaves what `CheckRecovery` takes for a lost MANIFEST record. A checkpoint was refused; after a crash, the voter would have needed a copy from the others.

**Fix.** Each such batch also writes one empty key to the log's family, so the two are always flushed together. Earlier versions never read that key.
Relaxing the check was rejected: it would also accept the damage that the check exists for. Holding writes during a checkpoint's flush would stall the writer.

**Evidence.** 244 plain runs did not reproduce it, nor did pauses before and after the parallel batches: a checkpoint without any log record skips the check.
With a pause of up to 20 ms before one batch, 116 of 1,350 checkpoints were refused without the key, and none of 1,350 with it. The pause is not in the test.
