# Repair delay, maintenance and rebalancing

**Problem.** With one delay of 30 s, stopping a rack for 60 s rebuilt its 414 MB with 2.09 GB of traffic. The rack then
deleted its intact files and stayed empty.

| Option | Result |
|---|---|
| One longer delay | Not built: a block with one replica left would wait as long as a stripe with 13 pieces. |
| Delay by loss margin: 30 s, 2 min, 10 min | Chosen. The values are a judgement, not a measured optimum. |
| Timed maintenance | Chosen in addition. It expires, so a forgotten one does not stop repair for good. |
| Fill new racks through placement alone | Costs no traffic, but a cluster of archived data never evens out. |
| Explicit moves at the lowest priority | Chosen. In the test, each node of a sixth rack reaches 0.9 to 1.2 times its share. |

A stripe with spare replicas uses the shortest delay, because its job cannot end before all its pieces are readable.

## The rules of rebalancing in use

Moves have the lowest priority, pause during a job, skip stripes that await compaction and never worsen the spread over
racks. [Slow racks](../docs/planning.md#slow-racks) receive only parities. Within a node, new copies follow the disks' free space. Each move is logged as `repair step=rebalance`.
