# A drain waited forever for a spare replica

**How it showed:** A stripe lost five pieces, and repair gave each surviving block two spare replicas. `drain` of a node with one of
them printed `1 copies left` without end.

**Cause:** Only reclaim removed spares, and only from a whole stripe. The step chooser counted the draining node's spare as one of the
block's three copies, so it neither replaced nor dropped it.

**Fix:** A spare on a node that is lost or draining no longer counts. Repair adds another, and then drops it. The commit accepts that
drop if the block keeps its live copy and three available copies on distinct nodes, and deletes are not frozen. Spares of a decodable
stripe still wait until it is whole, and `drain` says so. Reporting the wait alone was rejected: a stripe that stays undecodable would
keep the node in service for good.

**Test:** `tests/regression/repair/drain/test_spare_of_undecodable_stripe.py`
