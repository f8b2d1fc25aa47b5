# A damaged MANIFEST tail left a voter with a gap in its state

**Found by:** an independent tester (a model), metadata.

**How it showed:** A voter whose `MANIFEST` lost its last byte rejoined at the latest position and gave 361 wrong
answers in 1,800 GETs.

**Cause:** RocksDB takes the damaged record for a torn write, forgets that flush, overlooks the deleted write-ahead log
and replays the next one. `Database::Open` trusted the position in it. Losing the older of two write-ahead logs after a
crash during a flush had the same effect.

**Fix:** `CheckRecovery` first opens the tables read-only and scans the write-ahead logs without applying them. The
first entry in them must follow the last flushed one, the retained log must be contiguous, the `MANIFEST` may have no
zeroed record, and the state's tables may not be ahead of the log's. A refused database is left unchanged, so a restart
is refused too. No format changes, so databases of earlier releases get the same checks. A checkpoint now flushes both
column families explicitly, since the checks compare them.

**Not chosen:** a digest of the state that is verified at each start. It needs a read before each write and a scan of
the whole state. The first version replayed nothing unless it had found a position, which dropped a large entry that
recovery used to complete; an existing test caught that.

**Cost:** Each open reads the retained log (1 GiB by default) and reads the write-ahead logs twice. With 905 MiB of
large entries in the page cache, on a busy machine, three opens took 0.2 to 0.4 s instead of at most 0.1 s. Small entries and
a cold disk are unmeasured.

**Tests:** `RecoveryCheckTest`, which deletes each file and truncates, flips and zeroes it at many offsets;
`tests/regression/metadata/corruption/test_manifest_tail_gap.py`.
