# `fsck` was silent for minutes

**Found by:** A developer (a model), on separate machines.

**How it showed:** With many broken objects, `fsck` printed nothing for minutes.

**Cause:** It printed only its final report, and confirms each broken object with one lookup.

**Fix:** It prints its counters to stderr every 10 s, in every phase. The lookups are still sequential.

**Cost:** Not measured.

**Tests:** tests/regression/repair/checks/test_fsck_silent_with_broken_objects.py.
