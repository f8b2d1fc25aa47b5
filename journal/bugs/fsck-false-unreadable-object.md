# fsck called readable objects unreadable

**Found by:** an independent tester (a model), as a lead without a script.

**Symptom:** after four seconds of I/O errors, `fsck` reported 449 unreadable objects that GETs still read.

**Cause:** a read error marks a copy as damaged until repair verifies it. Gateways still try such copies, but
`fsck` counted them as lost.

**Fix:** before it calls a block, stripe or object unreadable, `fsck` verifies the damaged copies. If they
suffice, the block is only degraded.

**Cost:** one read of each damaged copy of an unreadable block; unmeasured.

**Test:** `tests/regression/repair/checks/test_fsck_false_unreadable_object.py`, with transient corruption in place of I/O
errors.
