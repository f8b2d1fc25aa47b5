# Write path

## Problem

A PUT must be acknowledged only after three nodes have synced it and `meta` has committed it. It must
survive a node that dies or stalls halfway through a 64 MiB block, and a slow client must not be able to
tie up the gateway's memory.

## Recovering a replica that fails mid-block

| Option | Memory per upload | Cost of a failure | Verdict |
|---|---|---|---|
| Fail the PUT | 8 MiB | The client resends up to 5 GiB. With 2,400 nodes some node is always failing. | No |
| Buffer the block and resend it | 64 MiB | One more transfer | No: 16 slow clients hold 1 GiB |
| Write four replicas and commit the first three | 8 MiB | None, but a third more bytes on every write, and placement then favors fast nodes | No |
| **Finish on the survivors, then copy from a synced replica** | 8 MiB | One read and one write of the block | Chosen |

Only the last was built; the others are arithmetic. A block of one slice (1 MiB) is resent from memory, so
it survives the loss of all three nodes. The copy goes through the ordinary verified read path.

A stalled node is given up when `meta` declares it dead (3 s of silence plus one poll of the view), not after
a short timeout. A timeout that suits a 25 Gb/s link fails every write to a 5 Mbit/s rack, where 512 KiB take
0.84 s, and replacing slow nodes would bias the placement that the archival figures depend on. The price is
that a write to a paused node takes about 4 s. In `lab-faults` at `--scale 0.4` no write failed; PUT p99 in
4 s windows was 0.6 to 8.8 s, against a median of 0.5 s set by the scaled links.

## Memory

The first design took every slice from one semaphore. Slow clients would then hold the whole budget and stall
everyone. Now each transfer may always hold one slice, and only further ones (up to eight) come from the
budget, without waiting. An exhausted budget costs throughput, never progress.

## Two transactions per PUT

Copies are listed in `meta` before their files exist, so that an unknown file is always garbage. That made a
PUT wait for two replicated transactions.

| Option | Result |
|---|---|
| Send `OpenWrite` and the data at the same time | Not built, because it is unsafe: a reconcile could tombstone, delete and purge the unknown file before a delayed `OpenWrite` arrives, and the commit would name a missing file |
| **Open writes ahead of time** (`WritePool`) | Below |

4 KiB PUTs, 24 nodes on one disk, a busy 32-core machine (load 85), two alternating runs each:

| | 32 connections, PUT/s | One connection, median |
|---|---|---|
| Open, write, commit | 286, 275 | 40.2 ms, 39.7 ms |
| With the pool | 398, 439 | 33.8 ms, 32.5 ms |

A log entry costs the five voters about 10 ms of CPU time, however little it holds. So the pool refills in bursts, up to the demand of the last 100 ms, and
the packer tells it how many blocks its queue needs. It used to grow by one for each miss, and each miss stalled the whole queue for a transaction.

The pool is bypassed with `placement_seed`, where the nodes depend on the key.

## Digests

The ETag is an MD5, which cannot be parallelized within an object and is slower than everything else in the
upload together. It runs on a thread pool, as do SHA-256 and the other checksums, each on its own thread and
concurrently with the transfer. That also keeps a large PUT from delaying the reads on its event loop.

## Uploads of unknown length

A node needs a block's length with its first byte. Such uploads were refused at first, as Amazon S3 does, but
ceph/s3-tests expects them. They are now stored as 1 MiB blocks, which needs no buffering and no new node call.

## Stalls and unreachable racks

| Situation | Result |
|---|---|
| A node stalls during a write | About 0.5 s, and up to 3 s more late in a large block |
| The gateway cannot reach a rack | A write leaves it within two attempts. If only two racks remain, repair moves the third replica later. |
