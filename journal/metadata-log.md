# The metadata log

Figures are from one 32-vCPU virtual machine that was also compiling and running other clusters. A
cross-core wake-up there costs 45 us (`perf bench sched pipe`: 89 us a round trip, 6 us on one core), so
latency is mostly a count of thread switches. Compare figures only within a table.

## Problem

Every S3 PUT is two transactions and every GET one linearizable lookup. The design fixed etcd as the
log and RocksDB as the state, and required three RocksDB syncs before an acknowledgement.

## Shape

- **The log carries write sets, not requests.** Replicas need no state machine, so a nondeterministic
  transaction cannot split them, and one replication layer serves any schema.
- **Replicas pull from the writer instead of watching etcd.** Acknowledgements need a channel to the
  writer anyway. One long poll is the fetch, the acknowledgement and the commit notice, for voters, read
  replicas and catch-up alike, and gRPC stays unary.
- **The retained log is in RocksDB.** etcd starts empty in each generation (metadata-guard.md), so a
  log kept there would send every restarted member through a full checkpoint.
- **No etcd lease.** The writer updates the head key five times a second, and a member takes over by
  compare-and-swap after 600 ms without a change. Safety rests on the compare alone.

## Latency of one small transaction

One client, five voters, p50 of 2 s runs, load average about 6.

| Variant | Writer's member is etcd's leader | It is not | Kept |
|---|---|---|---|
| etcd defaults with fsync, GOMAXPROCS=2 | 9.5 ms | 8.9 ms | |
| `--unsafe-no-fsync`, GOMAXPROCS=32 | 6.6 ms | 7.2 ms | |
| `--unsafe-no-fsync`, GOMAXPROCS=2 | **5.2 ms** | 6.5 ms | yes |
| `--unsafe-no-fsync`, GOMAXPROCS=1 | 5.7 ms | 6.5 ms | |
| as above, client connection without TLS | 6.8 ms | 7.1 ms | |

- Dropping etcd's fsync gains 2.5-4 ms. It is safe because nothing ever reads etcd's disk back.
- Two Go threads instead of 32 gain about 1 ms.
- Leading etcd from the writer's machine gains 1.2 ms. Only that member fast-forwards its first election
  timer, which needs no API call. It lengthens a generation change by about 0.2 s, and a writer crash now
  includes an etcd election: 1.1 s became 1.5-1.6 s.
- Wrong guess: TLS on the local client connection would matter, since etcd then serves gRPC through Go's
  HTTP/2 server. Plain text was no faster.

etcd is 3.3 of the remaining 5.2 ms. Sending entries to the replicas while etcd commits them would hide
up to 2 ms, but replicas would hold entries that may be revoked, and need an undo path. Replicating without
etcd would leave about 2 ms. Neither was built: both put hand-written consensus on the commit path.

## Reads

| Version | One lookup at a time | Cost |
|---|---|---|
| Ask the writer, which reads the head from etcd | 7 ms | 7.9 ms of CPU in etcd and 2.5 ms in `meta`, measured through the gateway |
| Ask two other members for their synced index | 0.62 ms | two small RPCs |

The first version was the design's. A linearizable etcd read wakes all five members, so at the lab's 600
GETs a second it took several cores. Because acknowledgement already rests on three RocksDB syncs, three
members' indexes prove the same thing. It also keeps reads running through a writer failover: the longest
gap was 0.02-0.12 s, against 1.5-1.6 s for writes.

Read leases would save the remaining round trip, but a suspended virtual machine's clock could then
produce a stale answer. Rejected.

The same finding showed that polling the head from four members ten times a second was expensive when
idle. They now poll once a second, and faster only when the writer stops answering fetches.

## A bug that the throughput figure found

With 1,024 clients the writer did 5,700 transactions/s in entries of exactly 46. Wrong guesses: slow
followers, Nagle's algorithm, the order of timer wake-ups. Logging sizes showed each transaction larger than
the one before: `BufferedTransaction inner(outer)` had selected the copy constructor. That was also a
correctness bug, because the open batch did not see the batch in flight. With an explicit stacking
constructor the rate was 27,500/s. A unit test and the concurrent append histories now cover it.

## Start-up

A starting etcd member asks each peer in turn whether it is already bootstrapped, with a 1 s timeout, and
peers listen before they serve. To avoid those waits the first member in etcd's order starts alone, and the
others once it has created its WAL. A new cluster was ready in 0.4 s and a restarted one in 1.1 s.

## The steps of a write and a read

1. The writer runs concurrent transactions against its database and the writes in flight. They form one entry, with the previous entry's SHA-256.
   Uploads, deletes and bulk requests first fetch their keys on other threads, and bulk requests yield to the rest.
2. It appends the entry to etcd, comparing the head key's revision. A replaced writer fails here.
3. Each replica checks the hash chain, stopping at a mismatch, and syncs the entry before up to four threads apply it. The writer appends the next meanwhile.
4. It answers once three members have synced the entry, even if the transaction wrote nothing.

When the head key stops changing, a member with every acknowledged entry takes over by the same compare. etcd keeps only unacknowledged entries.

To read, any replica asks three members for their synced index, in one round for concurrent reads. It answers from a snapshot of acknowledged entries
that has reached the highest; a lookup need not wait for entries that change none of its keys. After 50 ms it asks all voters, and uses the three lowest. Reads need neither etcd, the writer nor clocks.

## Further metrics

Names start with `stripeline_metadata_`.

| Name | Meaning |
|---|---|
| `generation`, `synced_index`, `commit_index` | Log position |
| `early_reads_total`, `read_conflicts_total` | Lookups that passed, and that waited for, entries in flight |
| `entries_total`, `entry_bytes_total`, `checkpoints_installed_total` | Log traffic |
| `transaction_seconds`, `etcd_append_seconds`, `snapshot_seconds` | Latency of a write, its etcd part and a read |
