# No key could be created after 10,000 rotations

**Found by:** an independent tester (a model), clients.

**How it showed:** With one active key, `key create` failed with "access_keys has size 10001, expected at most 10000".

**Cause:** Revoked keys counted towards the limit, and no command removes them.

**Fix:** That of [key-table-overflow.md](key-table-overflow.md), which removed the limit.

**Cost:** Unmeasured.

**Tests:** `RequestBoundsTest.RevokedKeysDoNotPreventANewKey`.
