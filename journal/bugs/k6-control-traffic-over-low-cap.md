# Control traffic exceeded a very low cap

- **Found by:** an independent tester (a model).
- **Symptom:** At a cap of 300 bytes/s, uplinks carried 2.4 times the cap.
- **Cause:** Keep-alive probes and single messages cannot be paced, and `set-share` accepted any share.
- **Fix:** `set-share` refuses a cap below `GetMinArchivalCap` and names the lowest share. Attempts that no
  longer fit are aborted, which ends their probes. Still open: a lower cap from the configuration file, or
  from an override stored earlier, is accepted.
- **Cost:** Such shares are refused.
- **Tests:** `test_control_traffic_over_low_cap.py`, `ShareOverridesTest`
