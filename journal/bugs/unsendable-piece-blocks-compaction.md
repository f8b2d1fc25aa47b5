# Compaction kept copying from a holder that could not send

**Found by:** an independent tester (a model), repair fixes.

**How it showed:** The holder of a stripe's last live block reached no other node. Twelve copies failed in 60 s, and the
deleted bytes stayed.

**Cause:** Compaction always copied a remaining block, where repair decodes it once its holder is suspect.

**Fix:** Compaction decodes one spare from the other pieces, and copies the second from it.

**Still open:** The decode is placed like a piece, so it needs a node without one. A second tester showed that compaction on 14 nodes
waits until the network heals. There was no time to change the placement; that case of the test is an expected failure.

**Cost:** Such a decode reads ten pieces; not measured. It may land in the holder's rack, from which repair then moves it.

**Tests:** tests/regression/space/compaction/test_unsendable_piece_blocks_compaction.py.
