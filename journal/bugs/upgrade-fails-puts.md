# PUTs failed during a rolling upgrade

**Found by:** an independent tester (a model), operator's tools, for 0.2.0; a developer (a model), for 0.1.0.

**Symptom:** In the order of 0.2.0's manual, 5 and 9 of 20 multi-block PUTs got 503 while the nodes restarted. From 0.1.0,
12 of 12 PUTs that spanned a rack's upgrade got 503, even after the nodes were healthy. No data was lost.

**Cause:** `meta` refuses a copy whose node [is down](put-commits-on-dead-nodes.md), or [has restarted](put-fails-on-node-restart.md)
and not yet confirmed it, and an old gateway cannot rewrite the block. An upgraded node never confirmed a file of format 1.

**Fix:** A reconcile confirms such a file by its footer. `meta` answers a refused commit of 0.1.0 with Unavailable, which
that gateway repeats for 15 s. From 0.2.0, the gateways are upgraded before the nodes.

**Still open:** A gateway of 0.2.0 fails such PUTs, and one of 0.1.0 does if the node takes over 15 s.

**Failed attempt:** Answering 0.2.0 with Unavailable too passed the tester's script. But that gateway commits in groups: with a
rack down for 25 s, unrelated small PUTs took up to 21 s instead of 0.07 s, and two of four large PUTs still failed. Accepting the
commit would acknowledge a copy that may be gone.

**Cost:** Through 0.1.0, a PUT with a block on a dead or drained node fails after 15 s instead of at once. Beside 48 such PUTs,
small ones took at most 0.07 s. The order of the upgrade differs between 0.1.0 and 0.2.0.

**Tests:** `tests/regression/operations/upgrade/test_upgrade_fails_puts.py`, whose expected failures are the open cases, and
`tools/check_rolling_upgrade.py`. CI does not build 0.2.0, so its cases run by hand.
