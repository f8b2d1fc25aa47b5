# S3 beside SeaweedFS and MinIO

## Method

`benchmarks/compare_s3.py` on 32 otherwise idle cores and tmpfs; [performance.md](../docs/performance.md#s3-measured) has the medians. MinIO has no replicas, so it runs its smallest layout that
survives two losses, 2 + 2, and writes two bytes for our three. In a container it refuses loopback addresses, hence `--minio-host`. The peers had a half and a quarter of the objects.
The third round of Stripeline lost processor time to the host, and was 20 to 55% slower in most rows.

## Where the time goes

CPU µs per request in the first round, as gateway + nodes + metadata.

| | Stripeline | The better peer | What stands in the way |
|---|---|---|---|
| GET 4 KiB | 239 + 203 + 132 | 768 + 374 | Wakeups: two in the gateway, four in the node, which hands each read to a disk thread |
| GET 256 KiB | 681 + 599 + 191 | 1,039 + 1,164 | The same, and the bytes |
| GET 4 MiB | 8,017 + 6,680 + 1,060 | 6,430 + 6,351 | The kernel is two thirds of both profiles, and AES-GCM 15% |
| PUT 4 KiB | 275 + 181 + 731 | 2,100 + 1,891 + 230 | The log entry |
| PUT 256 KiB | 1,750 + 1,790 + 1,666 | 3,787 + 6,137 + 290 | The log entry |
| PUT 4 MiB | 22,907 + 26,114 + 10,054 | 27,502 + 22,337 (MinIO) | MD5 is a third of the gateway, and the kernel three quarters of the nodes |

Half of MinIO's time for a 4 MiB PUT is 25 ms. By estimate, MD5, four TCP transfers, three encrypted ones and three writes to tmpfs take about 20.

A node could read cached pages on its event loop. That was not built: `open` and `close` can block on a hung disk whatever their flags, and a node that holds terabytes seldom has the page.

## Parallel commits

The run showed two more regressions of the packer that all threads share:

| PUTs/s | ad20390 | One transaction in flight |
|---|---|---|
| 4 KiB, 512 connections | 24,659; 25,342; 24,968 | 16,108; 17,816; 11,004 |
| 256 KiB, 32 connections | 2,007; 2,102; 2,042 | 1,392; 1,545; 986 |

The packer's thread takes 20 µs a write, so it is not the limit; a write waits for the append and then for the transaction in flight. Only the appends of one block need an order. So transactions of
different blocks now overlap, two at a time or four if large, and a batch of 64 writes keeps its block until it is committed, which sends the next batch to another block.

**The gain is not shown.** Six alternating pairs on an overloaded machine gave 0.89 to 1.24 times the rate for 4 KiB and 0.81 to 1.57 for 256 KiB, and about 4% more CPU time for 4 KiB.
If an idle machine shows none, remove it.

## One decoded stream

It had 242, 245 and 178 MB/s, against 82 to 88 for ad20390. The connection's thread decoded, and received more than its share of the pieces. With decoding on the thread pool it still took 2.6 ms
for each MiB. With the pieces also read by all threads in turn it takes 1.7 ms, which would allow 600 MB/s. A busy machine then gave 301 MB/s, once. The next limit is probably a thread's decode memory, which holds four slices.

## Both versions on an idle machine

Three alternating runs on 32 cores, in their order. Each cell has the rates, then the median CPU time of a request in ms.

| Request | ad20390 | 33a4b8d |
|---|---|---|
| GET 4 KiB | 17,384; 16,046; 13,319: 0.78 | 14,206; 13,252; 15,101: 0.65 |
| GET 4 KiB, 512 connections | 38,978; 35,642; 29,256: 0.51 | 41,128; 31,117; 33,041: 0.43 |
| GET 256 KiB | 9,125; 8,417; 6,880: 1.8 | 8,602; 7,838; 8,063: 1.5 |
| GET 4 MiB | 798; 779; 728: 20 | 987; 903; 868: 16 |
| PUT 4 KiB | 2,993; 2,780; 2,664: 2.6 | 3,384; 3,020; 3,108: 1.3 |
| PUT 4 KiB, 512 connections | 23,967; 22,056; 19,132: 0.44 | 18,413; 17,323; 17,854: 0.37 |
| PUT 256 KiB | 1,945; 1,859; 1,736: 7.1 | 1,298; 1,277; 1,353: 5.9 |
| PUT 4 MiB | 201; 276; 248: 78 | 362; 307; 302: 60 |
| One decoded stream, MB/s | 86; 74; 73 | 300; 287; 296 |

The parallel commits did not remove either regression of PUTs; they were not timed by themselves. The adaptive spacing of lookup batches is slower than ad20390 on 32 connections,
where the fixed 200 µs had matched it. Both are the next things to fix.
