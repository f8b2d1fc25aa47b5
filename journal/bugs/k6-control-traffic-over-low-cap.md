# Control traffic exceeded a very low cap

- **Found by:** an independent tester (a model).
- **Symptom:** At a cap of 300 bytes/s, uplinks carried 2.4 times the cap.
- **Cause:** Keep-alive probes and single messages cannot be paced, and `set-share` accepted any share.
- **Fix:** `set-share` refuses a cap below `GetMinArchivalCap` and names the lowest share. Attempts that no
  longer fit are aborted, which ends their probes. `init` and the archivers refuse such a cap in the
  configuration file, by the same check. An override that 0.2.0 stored is still applied.
- **Cost:** Such shares are refused.
- **Tests:** `test_control_traffic_over_low_cap.py`, `ShareOverridesTest`
