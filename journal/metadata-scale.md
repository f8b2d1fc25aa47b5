# Metadata at 10 and 100 million block records

`benchmarks/metadata_scale.py`, on 20 vCPUs of a machine whose load average was 50-370 from other work. Rates
are therefore lower bounds. Each cell gives the final version, then an earlier run.

## Method and its limits

Real `BlockRecord`s (164 bytes each on disk) go through one replica's log in key order. Random order would
have cost several rewrites of the data in compactions. The other replicas get hard links to its tables, since
five copies did not fit the disk. Lookups are uniform, linearizable, sent over TLS to real `meta` processes, and
every answer is checked. Commits insert records with random IDs through the store, without the state machine.
The tables stay in the page cache. The object, copy and write-order indexes of a real store are not loaded.

| | 10 million | 100 million |
|---|---|---|
| Tables | 1.9 GB | 16.4 GB |
| Lookups/s, one replica | 20,200; 19,300 | 19,900; 15,900 |
| 2 replicas | 35,600; 34,400 | 32,900; 32,100 |
| 4 replicas | 64,600; 74,800 | 47,100; 45,300 |
| 8 replicas | 84,800; 70,400 | 62,700; 56,800 |
| Blocks/s at 16 per request, one replica | 72,700; 35,100 | 31,400; 17,400 |
| Transactions/s of 15 records, 256 clients | 2,030; 1,160 | 1,400; 1,670 |
| Transactions/s of 1 record, 1,024 clients | 24,400; 13,700 | 16,200; 18,000 |
| Restart of all five | 1.1 s; 0.9 s | 1.4 s; 2.6 s |
| Restart and rejoin of one | 1.2 s; 0.9 s | 1.6 s; 2.5 s |
| Catch-up of an emptied member | 5 s; 10 s | 53 s; 80 s |

Projected linearly to 600 million: 98 GB of block records, a restart in 3-12 s, and catch-up in 5-8 minutes. Lookups
stay near these rates only while the tables fit in memory.

## The goal of 50,000 lookups/s per replica, on the busy machine

The event loop was the limit: 100% busy, a third of it in `malloc` and a fifth in RocksDB. With 2 million records:

| Change | Loop time per lookup | Lookups/s | Blocks/s at 16 per request |
|---|---|---|---|
| Queries on the event loop | 28.6 us | 28,000 | 47,000 |
| jemalloc alone | 29.4 us | 27,100 | 48,000 |
| **Queries on the thread pool** | 17.0 us | 35,200 | 112,000 |
| Both | 14.5 us | 34,300 | 145,000 |

Wrong guess: the profile made jemalloc look like the largest gain; alone it gave nothing. The pool adds 0.13 ms to a
single lookup, so it is used only above 16 concurrent queries. At 17 us the loop could do 59,000/s on cores of its own,
which this machine could not show. The next step would be several event loops per replica.

On the writer, a quarter of the CPU went to searching the memtable for absent keys, so it has a Bloom filter. Its own
gain was not separable from the noise.

## The same goal on an idle machine

With 10 million records on an idle 8-core virtual machine, which also runs the clients and the other members. A
lookup names one block, and each figure is one 5 s run.

| Lookups/s | One pool task per query | Up to 16 queries per pool task |
|---|---|---|
| One replica, just after its first start | 31,800; 35,100 | 47,300; 35,600 |
| One replica, just after a catch-up | 33,800 | 58,200 |
| One replica, consecutive runs after the first | 41,800; 40,000; 41,100; 38,100; 37,400 | 45,000; 51,200; 51,400 |
| 2, 4 and 8 replicas | 78,500; 100,300; 94,300 | 94,600; 114,200; 99,600 |

Both columns use [jemalloc](allocator.md). The profile of the event loop was flat except for the kernel's 15%, most
of it waking a pool thread for each query, so queries that become ready together now share one task. That gains about
25% on a warm replica, which then meets the goal with almost no margin. The consecutive runs of the two columns are
from two machines of the same kind. Beyond two replicas the machine's eight cores are the likely limit.

## 100 million records on idle cores

The 20,000 lookups/s at 100 million records were the busy machine, not the size. On 16 idle cores, shared with the
clients and the other replicas, and with no change to the read path or to RocksDB's table options:

| One 5 s run each | 10 million | 100 million |
|---|---|---|
| Lookups/s, one replica, after its first start and after a catch-up | 58,600; 56,200 | 66,600; 55,400 |
| 2, 4 and 8 replicas | 113,700; 191,500; 227,400 | 110,000; 160,800; 199,800 |
| Blocks/s at 16 per request | 463,000 | 304,000 |
| One replica, tables evicted from the page cache | 51,900 | 22,200 |

Four more runs of one replica at 100 million, on 8 cores, gave 66,100 to 73,600. Its event loop was 100% busy and
its eight pool threads 23% each. RocksDB runs on the pool, where its largest item, the index search, is 8% of the
process. So a larger block cache, other filters or `MultiGet` cannot raise the rate of single lookups, and none was
tried. Several event loops per replica would; a second replica on the same machine does the same today.

With evicted tables each lookup is one disk read, eight at a time. This disk gave 42,000 random reads/s with 8
threads and 55,000 with 32, so more threads would gain about 30% here. A replica whose tables exceed its memory is
limited by its disk; at 10 million they are cached again within the run.

## 300 million packed objects

`metadata_scale.py --records 1200000 --objects 300000000`, one run on an 8-core virtual machine with 32 GiB. A key is a
UUID and `.jpg`, 40 bytes. Each object has a content type, a CRC32 and a random block, and the figures include the blocks'
records and indexes. The loader now ingests compacted tables, because the log took 200,000 records/s. So these sizes are
those of the last level; RocksDB's upper levels should add about 15% to a store that is being written.

| Last level | Objects | Objects per block | Bytes per object |
|---|---|---|---|
| LZ4, loaded through the log, whose tables are included | 8 million | 32 | 135 |
| ZSTD | 8 million | 32 | 106 |
| ZSTD with a 4 KiB dictionary | 300 million | 250 | 87.6 |

The dictionary's gain was not measured by itself. Wrong guess: ZSTD seemed to gain nothing in a load through the log,
probably because tables in key order reach the last level without being rewritten.

The disk had room for only 240 million objects, so the rates are from that size. Clients and all members shared the cores.

| | 240 million | 10 billion, projected |
|---|---|---|
| Tables | 21.1 GB | 0.88 TB; about 1.1 TB with the 600 million blocks of 40 PB |
| Lookups/s of an object and its block, one replica, tables on disk | 19,300 | Limited by the disk |
| The same, tables in tmpfs | 64,800 | |
| Keys listed/s, one replica | 356,000 | Lower: each key reads its block's record, which is then not cached |
| Catch-up of an emptied member, over loopback into tmpfs | 45 s | 40 min |

## When one group stops being enough

One group took 25,000 PUTs/s of 4 KiB ([packing](packing.md)), above the target's 15,000, so size limits it first.
Filters and indexes stay in memory, at an estimated 3 bytes per object or 30 GB at 10 billion. A catch-up, during which the
group tolerates one loss fewer, takes an hour at about 15 billion objects. That is the point at which to split.

A shard would own keys by the hash of bucket and key, with the blocks and stripes that hold them. A gateway would keep open
blocks per shard, so an upload's transaction stays in one shard, as does a stripe's. Nodes, buckets, access keys and the
lease would stay in a root group. A listing would merge one page from each shard. Moving keys would split blocks, so the
number of logical shards must be fixed at the start, with several in each group. None of this is built.
