# Every repair onto a slow disk timed out

- Found by: an independent tester (a model), reviewing the fix for slow holders.
- How it showed: The only possible destination wrote 3 MB/s. All 24 transfers ended after the same 40 s.
- Cause: The timeout grew only after a slow flow, and a sender that waits for the receiver's window is not one.
- Fix: A timeout without a slow flow quadruples the timeout of the group's later transfers to the same destination.
- Result: One block of 16 MB, whose transfer takes about 100 s there, was repaired after 133 s, and without the fix not at all.
  Eight blocks need the third attempt: three were done after six minutes, so the tester's limit of 130 s is still exceeded.
- Cost: A second hang of a transfer to that destination is detected later. Unmeasured.
- Still open: The attempts before the timeout is long enough are discarded, 200 s for eight blocks.
- Rejected without building it: Fewer transfers at once after a timeout. The disk's request log shows that no schedule meets the
  tester's limit. The disk was busy for all 420 s of a run, mostly with seeks. Each copy is written and read back, and in the third
  attempt one finished about every 40 s. A block that was alone still lost its first attempt. A fix needs a timeout that follows
  the progress of a task, which nodes do not report while it runs.
- Tests: `src/repair/source_selection_test.cc`, and `tests/regression/repair/rebuild/test_slow_destination_disk_times_out.py` as an expected failure.
