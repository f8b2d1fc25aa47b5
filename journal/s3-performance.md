# S3 performance

## Goal

To be no slower than SeaweedFS on any row of PUT, GET, ranged GET, degraded GET and LIST. With both syncing, that
holds for writes, listings and degraded reads. It is missed for healthy reads of small objects, by 18% to 32%,
unless the cache is on, and by 2.5x for empty objects.

## Result

Both systems ran as 24 storage processes in six racks, on loopback and one disk of an otherwise idle 8-core virtual
machine, with three replicas on three racks. SeaweedFS is 4.18, with telemetry off. Runs alternated, and each cell
is the range of three unless marked. There are 32 connections unless marked; GETs follow a Zipf law of 0.8, and
every byte is checked. Degraded means erasure-coded with four of the 24 processes killed.

| Row | Stripeline | SeaweedFS | Stripeline is |
|---|---|---|---|
| PUT 4 KiB, synced, per s | 948-1,028 | 704-975 | level |
| PUT 4 KiB, synced, one connection, per s | 72-113 | 76-122 | level |
| PUT 1 MiB, synced, per s | 286-334 | 184-240 | faster |
| PUT 4 KiB, SeaweedFS not synced, per s | 1,012-1,583 | 1,979-2,302 | slower |
| PUT 1 MiB, SeaweedFS not synced, per s | 232-241 | 225-235 | level |
| PUT 1 GiB, one connection, SeaweedFS not synced, MB/s | 191-202 | 148-151 | faster |
| GET 4 KiB, per s | 4,783-5,399 | 6,197-6,274 (two runs) | 18% slower |
| GET 4 KiB, one connection, per s | 312-471 | 372-473 | level |
| GET 1 MiB, per s | 1,171-1,295 | 1,773-1,821 | 32% slower |
| GET 1 GiB, one connection, MB/s | 630-716 | 665-709 | level |
| GET 4 KiB and 1 MiB with `cache_memory = "256MiB"`, per s | 6,233-8,032 and 1,895-2,036 | as above | faster |
| GET 64 KiB of 1 MiB, per s | 3,943-4,642 | 4,574-5,554 | 18% slower |
| GET 64 KiB of 1 GiB, per s | 3,954-4,438 | 3,607-3,986 | faster |
| Degraded GET 4 KiB, per s | 3,011-3,478 | 2,205-2,506 | faster |
| Degraded GET 1 MiB, per s | 505-615 | 243-425 | faster |
| Degraded GET 1 GiB, one connection, MB/s | 437-514 | 90-119 | faster |
| LIST 10,000 keys, listings per s | 6.0-7.0 | 5.5-5.7 | faster |
| LIST a million empty keys, s | 8.0-8.2 | 10.2-11.0 | faster |
| PUT a million empty keys, 512 connections, SeaweedFS not synced, per s (one run) | 6,274 | 9,209 | slower |
| GET among a million empty keys, per s (one run) | 10,591 | 26,169 | slower |

SeaweedFS made no disk flush in 300 S3 PUTs with `fs.configure -fsync=true`, where Stripeline made 13 per PUT. The
synced rows therefore put its volume and filer directories under `chattr +S` (10 flushes per PUT). Its internal
traffic is unencrypted and its metadata has one copy; Stripeline uses TLS and checks each lookup with a quorum.
The PUT rows other than 1 GiB and unsynced 1 MiB, and the million-key rows, come from a second machine of the same
kind. For the million keys, Stripeline had three nodes and the runs did not alternate.

## What each change gained

These were measured on a busy 32-core machine, so CPU time per request is a better guide than throughput.

| Change | Before | After |
|---|---|---|
| Lookups ask two other voters instead of etcd | 4 KiB GET: 556 us of CPU in etcd | 72 us |
| `mallopt`, so that freed 1 MiB slices stay mapped (page faults were 12% of the profile) | 1 MiB GET: 3.1 ms in the gateway | 2.1 ms |
| RPC moves several TLS records per system call, instead of one through `asio::ssl::stream` | 1 MiB PUT: 10.0-11.6 ms in the gateway, 20-23 ms in the nodes | 7.4-8.2 ms, 16-17 ms |
| The same change | 1 MiB GET: 1.9-2.2 ms in the gateway | 1.7-1.9 ms |
| Writes opened ahead of time ([write path](write-path.md)) | 4 KiB PUT: 275-286 per s | 398-439 |
| Slice cache of 256 MiB, on the idle machine | 1 MiB GET: 1,171-1,295 per s | 1,895-2,036 |

A counter for request IDs, a reused HMAC context and direct date formatting removed functions that took 8% of a
small GET's profile. Their gain was not measured by itself.

## Where the rest goes

A 1 MiB GET costs about 1.7 ms in the gateway, 1.6 ms in the node and 0.6 ms in `meta`. AES-GCM is 0.5 ms at each
end and kernel time, mostly copies, about 0.8 ms, so with TLS in user space the floor is near 2.6 ms.
Kernel TLS would be the next step.

A small GET has a flat profile: no user-space function takes more than 4%. It costs 0.4 ms of gateway CPU under load, but 1.6 ms
at the lab's 140 requests/s per gateway, where each of its three wakeups finds cold caches. `malloc` and `free` are
12% of that, so another allocator is the largest single gain left.

With jemalloc, a profile of 4 KiB GETs is 39% kernel, half of it switching between threads, and no user-space function
takes more than 2.1%. On a busy machine a GET cost 286 us in the gateway, 264 us in `meta` and 126 us in the node. Closing
the gap to SeaweedFS therefore needs fewer hops, not faster functions; that was not attempted.

## Threads

Fewer event loops find more requests ready at each wakeup. These are three alternating runs on 8 quiet cores that also
ran 24 nodes and the client, with data on tmpfs and 32 connections.

| `threads` | 4 KiB GETs per s | Gateway CPU per GET, us | 1 MiB GETs per s |
|---|---|---|---|
| 1 | 4,203-4,717 | 179-202 | 503-546 |
| 2 | 5,646-6,316 | 216-247 | 889-923 |
| 4 | 5,815-6,592 | 271-312 | 1,247-1,270 |
| 8 | 5,456-5,819 | 356-374 | 1,297-1,373 |

The default of half the cores is the best compromise. But it used `std::thread::hardware_concurrency`, which ignores
`taskset`, so on 8 cores of a 32-core machine it chose 8. It now counts the affinity mask. The comparison with SeaweedFS ran
on whole 8-core machines and is not affected.

## The cache is off by default

It wins the two GET rows, and immutable blocks make it trivially correct. But a cached read says nothing about the
disks, so it would hide lost pieces from the fault tests and remove the read load that the lab is meant to apply.
It matches exact ranges only, so it does nothing for random range reads.

## Wrong guesses

- Every PUT row looked like a loss until the disk's flush counter showed that only one system was syncing.
- Batching TLS records was expected to halve the CPU time of a large GET. It gave 10%: the cost is in the copies
  and the cipher, not in the system calls.

## HTTPS, ext4 and archived objects

CPU time per request of 4 KiB and of 4 MiB, in ms, at 83a7971. Each is one run on eight cores of a busy machine, where equal runs differ by up to half.

| | PUT | GET | Archived | One of 16 nodes down |
|---|---|---|---|---|
| HTTP, tmpfs | 1.3; 80 | 0.95; 14 | 0.69; 14 | 1.7; 26 |
| HTTPS, tmpfs | 1.7; 65 | 0.86; 17 | 0.91; 15 | 1.2; 34 (a smaller run) |
| HTTP, ext4 | 3.6; 68 | 0.65; 11 | 0.78; 14 | Not measured |
