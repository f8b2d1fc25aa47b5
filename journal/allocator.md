# Allocator

## Problem

With glibc, allocation was 30% of the archiver's main thread, 25% of the metadata writer's and 12% of
the gateway's. Coroutine frames and protobuf messages are small, short-lived and freed in bulk.

## Decision

Release builds link jemalloc 5.3 statically, so that the installed binary needs no further library.
Sanitizer builds keep the sanitizer's allocator. The exported libraries impose none.

Measured on idle 8-core virtual machines; each figure is one run. The S3 rows are from 24 nodes on one
machine with 32 connections, and their runs alternated.

| | glibc | jemalloc |
|---|---|---|
| Stripes/s, 2,400 stub nodes, everything on one machine | 169 | 201, 196 |
| PUT 4 KiB, per s | 1,008, 937 | 1,256, 1,309 |
| GET 4 KiB, per s | 9,652, 8,039 | 8,731, 8,548 |
| PUT 1 MiB, per s | 400, 359 | 391, 395 |
| GET 1 MiB, per s | 1,898, 1,771 | 1,937, 1,819 |
| Idle node, anonymous memory | 3.8 MiB | 4.8 MiB |
| Node after those runs and 32 concurrent PUTs of 64 MiB, mean anonymous memory | 13 MiB | 20 MiB |
| The same, highest peak RSS | 46 MiB | 55 MiB |
| The same, gateway's peak RSS | 261, 234 MiB | 257, 269 MiB |

The cost is 1 MiB per idle node, or 1 GiB for a lab of 1,000 nodes. The gateway's `mallopt` calls
([S3 performance](s3-performance.md)) are gone: jemalloc keeps freed pages for 10 s by itself.

In the lab the allocator changes little. On `lab-three-rack` at half size, with the archiver's I/O threads
too, a job took 1.27 times its bound against 1.26, and the nodes' peak RSS was 62 MiB against 57. Six
alternated runs each with 2 GiB used 91 s of node CPU on average against 86; their bound ratios, 1.5 to 3.6
against 1.5 to 2.8, vary too much to compare.

## Rejected

- `MALLOC_CONF=thp:always,metadata_thp:always` gave 233 stripes/s, 17% more, but raised the archiver's
  peak RSS from 373 to 658 MiB. All roles share one binary, and nodes must stay small. An operator can
  set it for the archiver alone.
- `glibc.malloc.mxfast=0` gained nothing ([archiver scale](archiver-scale.md)).
