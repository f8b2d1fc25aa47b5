# A restore test read a compacted block before the documented drain

**Found by:** a developer (a model), as one failure of test_restore_adoption.py.

**How it showed:** In the `compacted` case of `test_two_nodes_die_before_the_restore`, one replicated block gave 503
after the first `fsck`.

**Cause:** The two dead nodes happened to hold two of its three files. `fsck` adopts a compacted file that only one node
reports once the other holders are drained, and the test read before that step.

**Fix:** In that case alone, the test drains the dead nodes and runs `fsck` again before it reads every object. The
product was not changed.

**Cost:** None.

**Tests:** The test itself.
