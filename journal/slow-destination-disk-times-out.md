# Every repair onto a slow disk timed out

- Found by: an independent tester (a model), reviewing the fix for slow holders.
- How it showed: The only possible destination wrote 3 MB/s. All 24 transfers ended after the same 40 s.
- Cause: The timeout grew only after a slow flow, and a sender that waits for the receiver's window is not one.
- Fix: A timeout without a slow flow quadruples the timeout of the group's later transfers to the same destination.
- Result: One block of 16 MB, whose transfer takes about 100 s there, was repaired after 133 s, and without the fix not at all.
  Eight blocks need the third attempt: three were done after six minutes, so the tester's limit of 130 s is still exceeded.
- Cost: A second hang of a transfer to that destination is detected later. Unmeasured.
- Test: `src/repair/source_selection_test.cc`. A cluster needs over a minute to show it.
