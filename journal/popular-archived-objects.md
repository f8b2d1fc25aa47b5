# Popular archived objects

An archived object has one copy, so one disk served all its reads: about 100 a second on a hard disk.

| Option | Verdict |
|---|---|
| Decode from ten other pieces when the disk is busy | Kept for short queues, but each such read costs ten accesses, so it is limited to a fraction of all reads |
| Give popular blocks their replicas back | Needs a new block state, a policy to end it, and repair traffic; reacts in minutes. [Built later](hot-replicas.md), beside the cache |
| Turn the gateway's slice cache on | It matched only equal ranges, copied every miss, and hid lost copies from whoever reads to verify |
| Widen reads of popular blocks to whole pages | A 256 KiB page takes 0.4 s on a 5 Mbit/s uplink, which other reads wait for |
| Cache the ranges of archived objects that are requested about once a second, and join overlapping ranges (chosen) | No extra traffic; random ranges fill the cache as they are read |

Popularity is counted by object and not by block, since one pass over a packed block is many requests for that block.
These options were weighed, not measured against each other. The test reads a popular object with every node paused.
