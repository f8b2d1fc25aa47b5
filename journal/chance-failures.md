# Tests that fail by chance

**Problem:** each of four runs of the whole suite (about 1,270 tests) failed a different test. At that rate, a run of 17 minutes finds one race, and a fix cannot be confirmed by running again.

## Ways to find them

| Method | Result |
|---|---|
| Read every test for states sampled once, exact counts and improbable preconditions | Most of the causes below. It missed those that need a change of the metadata writer. |
| Delay `epoll_wait` and `fsync` in the servers through `LD_PRELOAD`, and sleep up to 1 s around each command | The regression suite ran twice, at a load of 70 to 250: with stalls of up to 0.3 s every 2 s, and of up to 1 s every 20 s. Rare long stalls found the races. |
| The same with up to 0.9 s every 3 s | It only lowered the throughput, until two long tests timed out. |
| Stop the unit tests at random with `SIGSTOP` | `LookupBatcherTest` failed 14 of 168 runs, and none of 54 after the fix. |
| Record how much of its timeout each wait uses | Nothing. The closest are 6.3 of 10 s, 15 of 30 s and 37 of 75 s, and they hardly vary. |
| Run each simulation seed twice | All 21 pairs of seed and mode were deterministic. |

The injection is not part of the suite, because a stall of over 400 ms rightly fails the tests that assert a latency.

## Causes

| Cause | Tests | Fix |
|---|---|---|
| A running server removes a file between a listing and its use | Ten that copy a disk, or search or measure files | `copy_running_disk` and `has_min_size`; no search through the voters' directories |
| A flush at 8 MiB deletes the write-ahead log under examination | `test_wal_stale_sector_gap.py` | It follows the new log. |
| Salvage replaces the files that the test compares | `test_node_replaces_block.py` | Both archivers stop. |
| A gateway abandons a copy after a slow sync, and its file is counted | Users of `upload_blocks`, `test_repair.py` | They wait for the deletion. |
| A pending copy reaches a stop point first | Users of `support/stop_points.py` | It is armed once no copy is pending. |
| A busy or deposed writer answers `UNAVAILABLE` | Users of `call_meta` | It repeats the call, as every real client does. |
| A follower with one more entry becomes the writer when a voter rejoins | `test_unreachable_writer.py` | The network fault moves to the new writer. |
| Random placement or names give the precondition only with high probability | `test_unreadable_object_blocks_decodes.py`, `test_metadata_groups.py` (2^-12) | They construct it. |
| Progress lines can precede the expected line | `test_node_lost_during_unfreeze_wait.py` | It reads past them. |
| The fake metadata service did not answer the probe that a client sends after a pause | `LookupBatcherTest` | It answers. |
| Weights follow the free space of the machine's disk | `test_drain_uses_whole_reserve.py`, `test_put_fails_on_full_multi_disk_nodes.py` | Every disk is a tmpfs, and both run with fixed weights and by capacity. |
| **In the product:** `metadata backup` failed if a voter stalled for 500 ms | Any that makes a backup | It retries for 5 s. |

One fix added a chance failure: a new precondition expected that a fixed number of uploads fills most small nodes, and they once filled 19 of 39. It now uploads until they are full.

## Not fixed

Two PUTs failed in the product after an injected stall made an append lag by over 400 ms. Without injection, no append lagged that long in about 460 clusters.

- With the root group down and no spare node, a gateway that avoids the lagging node waits for a new view of the cluster, and answers 503.
- With four nodes, one broken and one lagging, it avoids neither. All ten attempts then include the broken one with a probability of 7.5%.

The suite is no faster. A cluster starts in 0.8 s, and the longest idle waits would save only seconds among twelve workers.
