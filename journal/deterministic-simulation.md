# Deterministic simulation

## Problem

The races that lose data need a particular message to be late by a particular amount: a commit that
arrives after its abort, a reconcile between a file and its record, a delete retried after the next
write. A multi-process test takes ten seconds and hits such a window by luck, and a failure cannot be
replayed.

The current design is under [Running the real roles](#running-the-real-roles). The sections before it describe
the first one.

## What runs for real

| Option | For | Against |
|---|---|---|
| Run the roles themselves, on a replaced clock, sockets and thread pools | Covers the Asio loops too | Asio's timers and `steady_clock` can only be replaced by interposing symbols; hash tables iterate in an order that differs between runs; a pause or crash needs one event loop per process. Not built |
| A model checker | Exhaustive | Checks a model, not the code. `models/` does that for the log and the commit |
| The I/O-free code under small simulated drivers | 29-37 ms per schedule; a seed reproduces | The drivers are a second version of the product's loops |

The third was built. The metadata state machine, failure detector, leader election, lease issuer,
grant holder, node directory, batch engine, planner, link ledger, plan compiler, commit protocol,
reclaim queue, repair queue and step chooser are the product's. Simulated nodes run the compiled tasks
on 40-70 byte blocks with real GF(2^8) arithmetic, and the checker recomputes parity with ISA-L.

Not covered: the loops in `src/archiver`, `src/dispatch`, `src/maintenance`, `src/node` and
`src/gateway`, byte-level pacing, reads, and the inside of the replicated log, which is one
linearizable store that can be unreachable or leave an outcome unknown.

A schedule has 18 or 21 nodes, two archivers and four customers, one of four placements, and 4-16 s
of faults: crashes with unsynced writes lost, pauses, one-way and full partitions, power loss of a rack
or the whole cluster, wiped, rolled-back and corrupt disks on at most two nodes, drains, wrong rows
computed by a hop, message loss, duplication and delays of up to 4 s, and clocks 0.8% apart. After
every transaction, deletion and grant it checks durability, placement, bytes, at-most-once changes
and the sum of rates on each link. Afterwards the cluster must converge: everything archived,
repaired, compacted and drained, no orphan, and every index equal to its recomputation.

## Results

Seeds 1-100,000 passed, and after further changes to repair and scheduling so did the fresh seeds
100,001-200,000. The second run simulated 19 days: 401,602 committed stripes, 421,060 aborted attempts,
49,599 unanswered commits, 129,401 leader elections, 587,650 repairs and 52,328 compactions. The runs
took 6 and 8 minutes on an 8-core virtual machine.

```sh
STRIPELINE_SIMULATION_FIRST_SEED=100001 STRIPELINE_SIMULATION_SEED_COUNT=100000 \
  build/bin/simulation_test --gtest_filter='*Schedules*'
```

After pins and the new admission, seeds 300,001-400,000 passed in 9 minutes, with 412,349 committed stripes, of
which 27,473 had a deleted block.

A seed reproduces its schedule on the same commit. Any change to the planner or scheduler changes what
a seed does, so debug a failure on the commit that showed it.

## What it found

**A stripe that stays degraded for ever** (3 of the first 5,000 seeds). Repair placed a rebuilt parity
only in a rack without another parity, as archival does. With six racks of three nodes, every free
node can be in such a rack; with four racks and one of them lost, it always is. The promise about
parity racks concerns the commit, and for surviving a loss only the number of pieces per rack matters.
Repair now falls back to any rack within that limit. In one of the three seeds the cause was hidden,
because the last resort of verifying the damaged copy ran and failed; that now runs only when too few
pieces are readable. No integration test had met this, since their clusters have free nodes everywhere.

**A mistake in the checker** (1 seed in about 38,000). A file was corrupted, removed with its disk and
brought back by a rollback. The checker had replaced its note "silently corrupt" by "missing, which the
next reconcile sees", and blamed compaction for promoting it. It now keeps the stronger note. What
the seed showed about the product stands: retiring a stripe makes existing spares live without reading
them, so they are as trustworthy as any replica that the scrub has not reached.

No schedule lost data or exceeded a cap.

## Can it fail?

Nine bugs are planted in the drivers, and the test requires each to be caught. These are the first
seven, with the seeds of the first version:

| Bug | First seed | Reported as |
|---|---|---|
| Acknowledge before sync | 1 | Published copy is not durable |
| Delete a replica before the commit | 1 | Deleted a copy in use |
| Never abort a failed attempt | 1 | No convergence |
| Delete parity after an unanswered commit | 8 | Published copy is not durable |
| Commit with the expected fingerprints | 15 | Published copy has wrong bytes |
| Reuse a silent node's capacity at once | 52 | Link cap exceeded |
| A fresh request ID for each retry | 206 | Acknowledged write was undone |

The last later needed 448 seeds, over eight minutes under the sanitizers, so its test now delays a fifth
of all messages.

An eighth, a standby that takes over an unexpired lease, was at first *not* caught in 2,445 seeds. The
only check was the sum of rates on a link. A new leader needs over a second to collect node leases, and
simulated flows end within about that time, so the two leaders' grants never overlapped. Longer flows
would have made that outcome merely rare. The simulation now checks the condition that the cap rests on:
when a leader is elected, no archiver may still issue leases of an earlier epoch and no node may hold
one. With a standby that waits half the lease, seed 5 fails.

Checks were also removed from the product's code, one at a time, with 1,500 seeds each:

| Removed | Failing seeds | Unit tests fail |
|---|---|---|
| A commit does not tombstone the copies that it publishes | 1,500 | yes |
| Attempts of older epochs are aborted | 287 | yes |
| Parity fingerprints | 124 | yes |
| Spares go only with 14 live pieces | 103 | yes |
| Repair output matches the recorded checksums | 35 | yes |
| Stored responses for retries | 16 | yes |
| An abandoned session keeps its capacity until it has expired | 8 | yes |
| Three copies before a stripe is retired | 4 | yes |
| A reservation protects its file from reconcile | 3 | yes |
| The reporting node's incarnation | 1 | yes |
| The block's version | 0 | yes |

The last is redundant for safety in these schedules: the commit also checks that the block exists, is
in no stripe and has its kept copy live. The three rarest show that the 200 seeds of the test suite are
a smoke test; run many more after changing a protocol.

## Getting the rare paths to run

Counting events showed that the first version barely reached two of the cases that it was written for.
In 300 schedules, 7 commits went unanswered and 5 spares were adopted. Giving one commit in ten a
timeout of under 3 ms raised the first to 140. Holding reclaim back in 30% of the schedules raised the
second to about 28. The test now fails if its sample reaches none of a list of such events.

## A false cap violation

One of 100,000 new schedules (seed 721082) exceeded a cap. The leader had abandoned a node's session, the node got a new
one, and it was paused before its old task noticed. The check let that task retransmit until 3 s after the *new* lease, but
a task writes only under its own session, and the product resets its sockets when the session changes. The check now uses
the task's own lease. A model that did not write the change confirmed the cause, and equal traces on 6,000 schedules.

It also found that this check, old or new, misses a leader that reuses capacity 1 or 3 s early in thousands of
schedules, since that needs a paused sender and a full link at once. Seed 721082 catches both. So `PlanRun` now also asserts, when it
releases a silent node's capacity, that the task's lease and retransmission time have expired on the node's own clock.
The ninth planted bug, which leaves out the retransmission time, tests that assertion.

## Running the real roles

The sections above describe the third option, whose drivers grew to 1,700 lines and drifted from the
product. The first option replaced it. Its three objections had short answers:

| Objection | Answer |
|---|---|
| Timers and clocks | The program defines `net/event_loop.cc`, the RPC classes, `steady_clock::now` and `RAND_bytes` itself, so the linker leaves the originals out. The product gains no virtual call |
| The order of hash tables | It does not matter today: 200 of 200 seeds gave equal traces in two runs with random addresses, and a test repeats that for ten. `setarch --addr-no-randomize` was dropped, since containers may refuse it |
| Pauses and crashes | One `io_context` for each start of a process. Roles are crash-only, so a crash never polls it again |

The archiver role, the metadata service, `MetaClient` and the gateway's packer, writer and reader now run
unchanged, so schedules cover appends, seals, reads and compaction. Nodes are still simulated. A schedule takes
about 0.26 s of CPU time, against 0.03 s.

The first version of this was weaker than the drivers. It had no duplicated messages, no check on elections and no
assertion at the release of capacity, and four of its nine planted bugs did not give their violation: they could
show only as an exceeded cap or as overlapping flows, or needed a late retry.

| Check | Now | Planted bug | First seed |
|---|---|---|---|
| Capacity is released only after the lease bound | `PlanExecution` calls two empty functions (`dispatch/trace_points.h`) that the simulation defines. Wrapping its constructor in the linker would break with each change of the signature | A lease 1 s too long; retransmissions for twice as long | 2; 2 |
| An election waits for the earlier lease | Unless the standby's probe failed, which the product allows | A standby waits half the lease | 2 |
| A deposed leader stops | No node lease ends after the last renewal of its epoch allows | A refused renewal counts as accepted | 10 |
| Each change applies once | Up to 10% of the requests arrive again, up to 4 s later | A fresh request ID | 6 |
| The sum of rates | Unchanged | Twice the granted rate | 1 |
| Convergence | Unchanged | Attempts are never aborted | 1 |

A duplicate of `SetRates` stays in order. That request has no sequence number: it relies on its connection and is never
retried. One commit in ten gets an error and runs up to 4 s later. Seeds 1-200 reach 812 aborted attempts, 223 unanswered
commits, 1,049 abandoned sessions and 22 early takeovers, and the test requires each kind.

### Seed 197, and a replica that was too short

Seed 197 of the first version reported wrong bytes. The guess was a fault of the checker: a rollback had shortened an
open block's file between its sync and its commit, and only removed files counted as destroyed. The checker was changed
without a test of that guess, and on later commits the seed gives another schedule.

So the old rule was put back, and rollbacks were made 58% of the faults. Five of 1,000 schedules failed. In each, the file of
an open block was a correct prefix and its node was still down, so `meta` could not have known. The node's first reconcile
compares lengths and reports the copy. For that case the guess holds.

Reading that code showed a product bug beside it. A reconcile *confirms* each pending copy whose file exists, so that a long
PUT survives the restart of a node. That was right while files appeared whole. Since blocks are appended in 1 MiB slices, a
disk that is rolled back to the middle of a write holds a prefix. The node confirmed it, the PUT committed, and the block had
two good replicas until a read, the scrub or the next restart. The simulation could not see this, since its blocks fit in one
slice. Its rollbacks now also cut pending copies in half, and its nodes compare lengths only in their first pass, as real ones do.

| | Failing schedules of 1,000, with 58% rollbacks |
|---|---|
| The node confirms a file | 10 |
| It also reports the length, and the commit compares it | 0 |

`test_put_during_restart.py` shows the same on real processes.

### Results with the real roles

After that fix, 13,983 schedules passed, on four successive commits. The runs of 3,873 and 1,110 were stopped by a time limit.

| Commit | First seed | Schedules |
|---|---|---|
| The fix, before its rebase | 1 | 3,000 |
| 7dde5a4 | 10,001; 14,001 | 4,000; 3,873 |
| 1590153 | 20,001 | 2,000 |
| a4f0b3b | 30,001 | 1,110 |

The last run simulated 7 hours, with 10,374 committed stripes, 4,425 aborted attempts and 5,719 abandoned sessions. On 7dde5a4,
300 more passed under ASan and UBSan. The test file takes 77-98 s on four cores of a busy machine.

## The schedules in use

The archiver, the metadata service, the gateway's data path, `fsck` and the deletion rule are the product's code. Nodes are simulated, and run
the compiled tasks on real bytes, without pacing. Each replicated log is one linearizable store; `models/` checks its inside. HTTP and S3 parsing are absent.

A schedule injects crashes, pauses, partitions, power loss, damaged disks, drains, wrong parity, and lost, late and duplicated messages.
`--lifecycle` adds expiration and undelete, `--rollbacks` restores and rollbacks of the metadata, and `--groups N` several groups, which fail together or alone. `--moves` moves slots, with faults at each step. The
[guarantees](../docs/guarantees.md) are checked after every transaction, deletion and grant. Afterwards the cluster must converge, and every object is read.
