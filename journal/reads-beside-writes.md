# One metadata group: reads beside writes

## Problem

One group served 56,500 GETs or 16,400 PUTs a second, bulk work took GET p99 from 7 to 135 ms, and lookups were three quarters of a read during
the [full-size job](full-size-job.md). The question for separate machines: what binds five eight-core voters, now that gateways [batch](batched-lookups.md)?

## Method

`metalog_benchmark traffic`: 60 stub gateways with the product's client and batching, and no object bytes. Zipf 0.8 over 10 million objects, every
answer checked. Five voters and two or three client machines, all of eight virtual cores, over a tunnel with a round trip of 2 ms. Their hosts withheld
0 to 24% of the voters' CPU time and up to 60% of a client's, so latencies are high and vary by a factor of two. Each figure is one run of 6 or 8 s.

## Where the time goes

| | Limit | How counted | Before | After |
|---|---|---|---|---|
| GETs/s, 3,840 in flight | 460,000 | Four followers' 32 cores, at 70 µs for two RocksDB reads and a share of the RPC | 86,000; 106,000 | 234,000; 217,000; 211,000 |
| PUTs/s, 3,840 in flight | 80,000 | The writer's event loop, at 12 µs each | 43,300 | 44,900; 44,100 |
| Both, offered 200,000 and 35,000 | | | | 194,000 and 32,600, with p99 of 0.4 and 0.9 s; with two client machines 165,000 and 22,400 |

"Before" is ad82aca, which has the gateways' batching; ad20390's figures are from real gateways. The first run after a start, on a cold cache, once gave
123,000 GETs/s. No event loop was more than 65% busy. At 211,000 GETs/s each replica used four cores, and a PUT mostly waits for two commits: the one that
its gateway has in flight, and its own. The slowest clients were those with the least CPU.

## What was wrong

1. **Every read waited for the entry in flight.** The read quorum returns the highest synced index of three, and under writes the replica seldom has it
   committed. It waited for its own apply and for a second round, so read latency followed the size of bulk entries. Now a member that reports an index
   also sends the CRC32C of the keys that the caller's missing entries change. A lookup runs on the committed snapshot, and counts if it read none of them:
   its answer is then the same at every index up to the highest. Otherwise, after any scan, or if a member of 0.2.1 sent no keys, it waits as before.
   99% of the lookups that would have waited did not.
2. **A fifth of the lookups went to the writer,** whose loop a bulk transaction holds for tens of milliseconds. Clients now prefer the others.
3. **A pool task ran 16 batches of lookups in turn,** on eight threads. Tasks are now sized by measured run time, on 32 threads, and slow lookups never run on the loop.
   This is the likely cause of the gain in GETs/s; the three changes were not measured apart.
4. **Uploads were treated backwards.** A group commit of over 2 KiB counted as bulk work, and a smaller one read the disk on the writer's loop.
5. **Three quarters of a mass delete ran in the garbage collection,** 256 extents a commit, without prefetch: 35% of the writer's loop in a profile.
   A delete now releases one extent for each object at once, and the collection prefetches.

## Bulk work

9,000 GETs/s and 1,000 PUTs/s, with the two builds of the servers in turn, twice each. Both had the new client, so this leaves out change 2. Cells are in ms, for two
client machines in each run.

| | Before | After |
|---|---|---|
| GET p99, no bulk work | 29, 37; 25, 27 | 28, 19; 28, 53 |
| Beside 14,000 deletes/s | 38, 39; 35, 40 | 27, 22; 36, 59 |
| Beside deletes and listings in a closed loop | 52, 53; 47, 57 | 23, 24; 26, 28 |
| Worst ratio to no bulk work | 2.1 | 1.27 |
| **PUT p50, no bulk work** | 13, 14; 10, 11 | **17, 17; 16, 22** |
| **PUT p99 beside 14,000 deletes/s** | 100, 101; 125, 126 | **153, 155; 181, 190** |
| Deletes/s in the closed loop | 22,000; 35,000 | 21,000; 21,000 |

So writes paid for it. The likely causes, not isolated: every upload now changes threads twice for its prefetch, and a delete is one long transaction instead
of four short ones. Stripe commits and repair were not measured.

## Rejected

| Option | Result |
|---|---|
| Three more event loops for connections (`AddEventLoops`) | The main loop fell from 26% to 18% busy, and GETs/s did not rise: 192,000 against 217,000 to 234,000 |
| Admitting bulk work only below 128 KiB in flight (cc152529) | Beside 15,000 deletes/s, the median PUT took 105 ms against 73, and a delete 450 ms against 210. Without deletes that run was also slower, 38 ms against 23. |
| Read leases | Not built: a suspended machine's clock could give a stale answer |

## What stands in the way

- PUTs still queue behind bulk transactions, on the writer's loop and in the log: their median goes from 23 to 73 ms beside 15,000 deletes/s.
- A lookup waits for the quorum round in flight and then for its own: 4 to 7 ms here.
- Every entry passes through etcd and then again to each follower. etcd takes 0.6 cores on the writer and 0.3 on the others, at 7,000 PUTs/s as at 44,000.
