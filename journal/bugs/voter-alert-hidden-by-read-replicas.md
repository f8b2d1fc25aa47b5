# Read replicas hid dead voters from the alert

**Found by:** An independent tester (a model), disks.

**How it showed:** With two read replicas and two dead voters, `StripelineMetadataVoterMissing` stayed false.

**Cause:** It summed `stripeline_metadata_ready` over all metas.

**Fix:** It sums the new `stripeline_metadata_voter_ready`.

**Cost:** The new rule counts a voter of an earlier release as missing.

**Tests:** tests/regression/operations/monitoring/test_voter_alert_hidden_by_read_replicas.py.
