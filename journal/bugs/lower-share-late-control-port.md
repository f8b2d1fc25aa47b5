# A lower share did not reach a node whose archival port was cut off

- **Found by:** an independent tester (a model).
- **Symptom:** The uplink carried 5 times the new cap for seconds after `set-share`.
- **Cause:** The leader renewed the node's lease until `SetRates` timed out after 10 s.
- **Fix:** A share change puts a `LeaseLimit` on all sessions. Once the decreases are sent it remains only on
  senders that have not confirmed them, whose leases end 2 s after the request.
- **Cost:** Such a node aborts all its tasks, repairs included. Unmeasured.
- **Tests:** `test_lower_share_late_control_port.py`, `LeaseLimitTest`
