# Packing at write time

With one block per object, archival of 64 KiB objects ran at 79 MB/s, and a photo cost 510 bytes of metadata. Packing at
archival time would gather objects across racks and rewrite every object record, so gateways pack as they write.

## Decisions

These were reasoned, not compared by measurement.

- **Sizes grow with the store.** Up to nine blocks stay out of stripes, which adds 0.11 to the footprint of 128 blocks. So a
  block is 1/128 of the store up to 1 MiB. It grows again at 4,096 blocks, when ten that share two racks are easy to find.
- **A failed replica is not replaced.** The writer moves to a new block, so replicas never have to agree on a length.
- **The lag limit is relative** to the fastest replica: 400 ms plus three times its time. An absolute timeout would abandon
  blocks whenever the gateway itself is busy.

## Results

Each is one run on a 32-core machine with a load average of 20 to 180 from other work.

| Run | Result |
|---|---|
| `lab-photos`, seed 7101 | 1.22x the bound, footprint 1.41, read p99 11.3 to 11.7 ms, no abort, forecast 68.6 s for 68.2 s |
| `lab-small-objects`, seed 7101, earlier scheduler, load near 100 | 52 MB/s, 551 aborted attempts, read p99 4.4 s |
| `lab-small-objects`, seed 7102, `--quick`, load near 60 | 314 MB/s against a goal of 430; 2.57 crossings a stripe, no abort |
| `lab-photos` on the disks of `lab-hard-disks`, 2 MiB blocks, seed 7103, load above 70 | 2.32x the bound, 198 aborts, no violation. Read p99 was 220 ms before the job and 30 ms after it, so the host was starved and the run must be repeated |
| `frozen_node.py`, 64 KiB and 1 MiB | PUT p99.9 440 and 519 ms |

A 2.3 GiB store has about 4,000 blocks of five sizes, and at 2.57 crossings the caps allow 478 MB/s before headers. Fewer
sizes and better grouping are the next things to try.

`compare_s3.py` on eight cores of that machine, in requests/s. Two runs of Stripeline differed by up to 2x, so only large
differences mean anything.

| Row | Stripeline | SeaweedFS | SeaweedFS, synced |
|---|---|---|---|
| PUT 4 KiB | 1,483; 1,522 | 1,167 | 979 |
| PUT 4 KiB, one connection | 127; 110 | 151 | 111 |
| PUT 64 KiB | 1,685; 1,280 | 1,132 | |
| GET 4 KiB | 6,941; 6,553 | 7,478 | |
| GET 1 MiB | 1,582; 1,523 | 1,232 | |
| GET 64 KiB of 1 MiB | 6,242; 4,778 | 2,859 | |
| GET of empty objects | 18,162; 8,869 | 11,288 | |

Wrong guess: group commit was expected to triple small PUTs. It gave 1.5 times SeaweedFS's synced rate. With 32 connections a
PUT takes 20 ms against 8 ms alone, probably because it waits for the append and the commit in flight before its own. This was
not profiled.

## Separate machines

`machines-uploads.toml` with 12 racks: twelve 4-core virtual machines for 24 nodes, and six of 8 cores for gateways, voters and
`s3_benchmark` with 256 connections each. Rates are sums over six clients, whose runs overlapped only in part.

| Objects | PUTs/s |
|---|---|
| 64 KiB, while a job commits 1,995 stripes in 25.5 s | 10,300 |
| 4 KiB, no job | 25,400 |

The goal of 20,000 at 64 KiB with 250 stripes/s was not reached. The 4 KiB row shows that the metadata group was not the limit.
The one gateway machine that was sampled lost 12% to 44% of its CPU time to its host.

## Faults found

- Compact object records omit the size. A member of the previous release that kept following the log read them as empty
  objects, and 55 of 433 GETs returned wrong bytes. The format version did not help, because it is checked only at startup.
  These records now start with a byte that no protobuf parser accepts.
- Retries after a seal counted against a PUT's ten attempts, and PUTs failed while jobs ran back to back. Time limits them now.
