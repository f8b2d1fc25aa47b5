# A healthy gateway failed empty PUTs under a writer of 0.1.0

**Found by:** an independent tester (a model), upgrades.

**How it showed:** With one upgraded meta that was not the writer, an upgraded gateway reported health, answered 500 to
every empty PUT, and 412 to an `If-Match` list that held the current ETag.

**Cause:** Its health probe was a query, which any upgraded meta answers. The writer needs a write ID for an empty
object, takes `if_match` as one ETag, and ignores the version of a copy's source.

**Fix:** A gateway sends changes of objects only to a meta that has answered as a later version, so also after a
failover back to 0.1.0. It fails `/health` while the writer runs 0.1.0. Translating the requests was rejected: that writer
cannot check a list or a source atomically.

**Cost:** Such a gateway serves only reads, so the tester's script, which expects its writes to succeed, cannot pass.
The first change sent to a meta that has not answered yet takes one more query; unmeasured. A writer of 0.2.0 is still
accepted, and handles lists and sources as that release did.

**Tests:** `MetaClientTest`; `tests/regression/operations/upgrade/test_upgrade_early_gateway_fails_empty_puts.py`.
