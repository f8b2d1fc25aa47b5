# A header of any size was accepted

**Found by:** an independent tester (a model), clients.

**How it showed:** An unsigned request with 128 MiB of fields added 265 MiB to the gateway.

**Cause:** Beast applies its limit to each read, and the fields were aligned with the reads.

**Fix:** `RequestParser` counts the bytes of all fields.

**Cost:** Not measured.

**Tests:** `RequestParserTest`.
