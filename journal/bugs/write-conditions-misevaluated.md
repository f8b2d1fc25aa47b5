# Writes misread If-Match

**Found by:** an independent tester (a model), clients.

**How it showed:** A write whose `If-Match` list held the current ETag got 412, and one with a quoted `"*"` overwrote
the object.

**Cause:** The header was unquoted as one ETag, and then compared with the wildcard.

**Fix:** Only an unquoted `*` is the wildcard; anything else is a list. The same report had a
[conditional delete](conditional-delete-of-absent-key.md) and a [checksum beside a trailer](wrong-checksum-is-ignored.md).

**Not changed:** A completion that lists a part number twice succeeds without a check of the earlier entry. A client
that has uploaded a part again may list both uploads, and the earlier ETag is no longer stored.

**Cost:** Unmeasured.

**Tests:** `test_copy_evaluates_or_refuses_each_header`, `XmlParserTest.TheLastEntryOfARepeatedPartNumberCounts`.
