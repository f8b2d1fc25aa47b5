# A node that had never registered could freeze deletes at will

**Found by:** an independent tester (a model), node certificates.

**How it showed:** An invalid registration with an invented history mark was refused, but froze deletes. Each such mark
also starts a recovery, which pauses S3 and restarts the archivers.

**Cause:** `meta` believes the marks of a node for which it has no secret, and only a successful registration created
one.

**Fix:** A recorded loss creates the secret too, so such a certificate is believed once. That one freeze stays open: a
node that a rollback has forgotten sends the same request, and 0.2.0 signs no mark, so ignoring it could delete
acknowledged data.

**Cost:** Not measured.

**Tests:** tests/regression/node/privileges/test_node_invents_history_mark.py; the case of the first freeze is an expected failure.
