# A PUT got "disk is full" although each node had a disk with room

**Found by:** An independent tester (a model), clients.

**Symptom:** With one disk of 340 MiB free and eleven of 59.5 MiB on each node, 5 of 7 PUTs of 64 MiB got 503.

**Cause:** The node chose the disk for the first append's 1 MiB. Failed attempts kept their copies, which filled the disk that
had room.

**Fix:** The gateway sends the length that the block may reach, and the node chooses by that. The gateway drops the copies of
failed attempts between attempts.

**Cost:** A new field of `AppendPieceRequest`. With an earlier node or gateway, the choice is as before.

**Test:** `tests/regression/node/disks/test_node_picks_disk_without_room.py` and `src/node/disk_set_test.cc`.
