# Why blocks were short

## Problem

On 2,400 nodes, 4,978 objects of 64 MiB became 15,748 blocks, and a later load of 40,960 objects of 8 MiB became 42,482. The logs had
thousands of `continuing in a new block`, so lagging replicas were blamed. In quiet buckets, packed blocks were 0.8% full.

## The causes, separated

Twelve nodes on one busy machine, a gateway of four threads, one run each. In the rows with stalls, each node is stopped for 0.6 to
1.2 s about every 7 s.

| Load | Blocks if full | ad20390: blocks, lags | Now |
|---|---|---|---|
| 40 objects of 32 MiB, fixed block size, stalls | 40 | 40, 9 | 40, 15 |
| 24 objects of 64 MiB into an empty cluster, 8 at a time, no stalls | 24 | 1,152, 0 | 528, 0 |
| 3,000 objects of 2,000 bytes, blocks of 1 MiB, stalls | 7 | 20, 16 | 9, 7 |

**Lag never shortened a dedicated block:** the writer copies the prefix into the new one. That guess was wrong. The extra blocks came from
the first uploads, which all saw an empty store and chose 1 MiB: 171 objects of 64 blocks each explain all 10,770.

## Decisions

**Uploads in progress count as stored,** times the number of gateways, since a gateway sees only its own. With 60 gateways, the third
concurrent 64 MiB upload gets whole blocks. The table's single gateway shows the least gain, and a store of 1.5 GiB is meant to have
small blocks. A floor from the capacity was rejected, because nodes that share a file system each report all of it. A floor from the node
count was rejected, because more racks need more blocks to form good stripes, not fewer.

**A packed block survives a lag.** Its writes still move on after 400 ms, but the append goes on. Once it is synced, it is committed without
writes, as when all of them fail their conditions, and the block takes appends again. The oldest block is filled first. The late bytes are a
hole, so a block is given up when holes reach a sixteenth of it. Waiting for the replica instead would give every PUT of the bucket the
length of the stall. Other blocks on a late or silent node are skipped; they used to be sealed.

**A dedicated block waits longer** the more a move would copy: as long as its prefix took, up to 3 s. With every node stopped over half of the time,
12 PUTs of 64 MiB took 12.5 s and 5 moves, against 26.4 s and 15; that includes the [fix for late prefixes](bugs/late-prefix-fails-put.md). With the
milder stalls of the table there was no gain.

**One packer for the process.** [An earlier one](packing.md#one-packer-for-several-event-loops) was removed, because it sent a gateway's
uploads into one slow rack until 1 MiB was waiting. This one also opens a further block when all appends in progress have taken 100 ms.
It runs on the main loop and only copies and fingerprints; the workers encrypt. `lab-real-night`, which showed the earlier loss, was not run again.

On 2,400 nodes, 40,960 objects of 8 MiB then became 41,036 blocks, although 4,786 appends lagged.
