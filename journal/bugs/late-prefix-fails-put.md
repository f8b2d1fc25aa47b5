# A PUT failed when its nodes were only slow

Two of 4,978 PUTs got 503 `cannot read any copy of the uncommitted block`, with no fault, on machines that were short of CPU.

After a lag, the writer copies the synced prefix into a new block through the ordinary read path. When a read has asked every copy and
all are late, which takes some tens of milliseconds, it looks the block up again. `meta` has no record of an uncommitted block, so the read
concluded that the block was deleted. Each of ten attempts had to read up to 63 slices without meeting that.

A location now says whether it is committed, and an uncommitted one is never looked up: the read waits for its copies for 15 s. If that
fails, so does the PUT, without nine more attempts. `LaggingReplicaTest` has copies that all answer after 300 ms. Stopping real nodes at random
did not reproduce the 503.
