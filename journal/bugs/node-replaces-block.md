# One node's offer replaced a block

**Found by:** an independent tester (a model), clients and certificates.

**Symptom:** With a node's certificate, one `OfferFiles` for a shortened file that did not exist replaced a block whose replicas
were corrupt at different offsets, or whose holders had not started after a restore. GET failed, and all three files were deleted.

**Cause:** The metadata has no digests of a shortened block whose commit it has lost, and took the node's word for them.

**Fix:** A node's offer is only stored as a proposal, and `fsck` decides. Identical files on two nodes suffice. Otherwise no running node may
have a file of the original, and either the parity manifests of two nodes confirm the file, or every node was checked or
declared lost and no other proposal differs. A proposed file stays in quarantine while its block is unreadable.

**Rejected:** Requiring the file to cover the live bytes: objects deleted since the backup count as live, and contents could still be
false. Keeping the original's record beside the replacement: deletes, repair and stripes would need two records of a block.

**Cost:** Compacted objects become readable at `fsck`, no longer when their nodes start. With one file left and no parities, the lost
nodes must be drained first. `fsck` makes one more metadata request per 16 unindexed files; unmeasured.

**Not covered:** A node that also forges files and answers can supply a block of which nothing else is left, or a file whose CRC32C
matches a manifest while the original's holders are down. Neither was reproduced.

**Tests:** `tests/regression/node/privileges/test_node_replaces_block.py`, `src/metadata/adoption_test.cc`, `src/meta/node_request_filter_test.cc`.
