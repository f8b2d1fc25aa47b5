# A corrupt table on the writer kept an empty voter out

**Found by:** an independent tester (a model), recovery.

**How it showed:** The empty voter rejected 27 checkpoints in 50 s. The writer stayed healthy and logged nothing.

**Cause:** Checkpoints came only from the writer, which never heard of a rejection. Damage that kept a checkpoint from
opening even stopped the receiver.

**Fix:** After a failure the receiver asks the voter with the fewest failures. It, or a backup, also tells the sender,
which verifies its own tables. If they are corrupt it stores the cause in `DAMAGED` and stops, so that a restart cannot
make it the writer again.

**Cost:** One read of its tables by the sender of a rejected checkpoint. Unmeasured.

**Tests:** `ADatabaseWithAKnownCorruptTableDoesNotOpenAgain`, `test_writer_with_a_corrupt_table_stops_and_an_empty_voter_catches_up`
and `test_empty_voter_catches_up_although_the_writer_serves_no_checkpoint`; `tests/regression/metadata/corruption/test_corrupt_table_on_writer.py`.
