# DeleteObjects deleted a prefix of a malformed key

**Found by:** an independent tester (a model), clients.

**How it showed:** `<Key>photo&#4294967296;.tmp</Key>` and `<Key>photo<b>.tmp</b></Key>` deleted `photo`.

**Cause:** pugixml wraps a character reference at 2^32, and the parser skipped nested and repeated elements.

**Fix:** Such documents get `MalformedXML`, also in the parts of a completion.

**Cost:** Not measured.

**Tests:** `tests/regression/s3/protocol/test_delete_objects_truncates_key.py`.
