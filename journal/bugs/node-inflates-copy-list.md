# One node's requests had unbounded cost

**Found by:** an independent tester (a model), clients and certificates.

**Symptom:** An unreconciled node offered one block under ever new copy IDs. One request took 12 to 15 s and deposed the metadata
writer; a stream of small ones delayed PUTs by 10 s. `ReconcileNode` also stored 11 MB of unknown fields with each pending copy.

**Cause:** A block that lacked protection adopted any number of files, and each change of a block is quadratic in its copies.
Requests were stored in parts as they were parsed.

**Fix:** A block adopts no file from a node that already has eight of its copies. Every request from a node's certificate loses its
unknown fields, and is refused before it is parsed if it has more than 200,000 fields.

**Cost:** Each request of a node is parsed and serialized once more; unmeasured.

**Tests:** `ANodeAddsABoundedNumberOfCopies` in `src/metadata/adoption_test.cc`; `src/meta/node_request_filter_test.cc`.
