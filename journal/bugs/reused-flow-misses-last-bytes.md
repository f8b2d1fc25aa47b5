# Stripes stalled for 30 s after a share was raised again

**Found by:** an independent tester (a model), cap and jobs.

**How it showed:** No stripe committed, while receiving sockets held 8 unread bytes.

**Cause:** A flow left the socket's `SO_RCVLOWAT` at one record's overhead, 22 bytes. A later flow with short frames on
that connection never set it, so a shorter last segment woke nobody.

**Fix:** A flow resets it to 1.

**Cost:** None.

**Tests:** `TaskServiceTest.AFinishedFlowLeavesItsConnectionSensitiveToEveryByte`.
