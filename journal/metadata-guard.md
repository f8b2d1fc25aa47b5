# The metadata guard

## Problem

Copy E's disk; kill C and D; write through A, B and E; kill those; restore E's disk; start C, D and E.
etcd elects a leader without the write. The same goes for wiped disks, and an empty store is worse than an
unavailable one: nodes would reconcile against it and have every file deleted.

## Options

| Option | Paths to get right | Cost of a restart |
|---|---|---|
| The design: with a live quorum remove, wipe, add as learner, promote; without one, promise a generation and start a fresh etcd | Two, plus choosing between them, plus one-at-a-time rules and `--strict-reconfig-check=false` | No pause |
| **Always start a new generation** | One, exercised by every test's start-up | All metadata calls pause for 0.5-0.8 s (busy machine) |

The second is as safe because it is the first one's cold path, used always. It also lets etcd run without
fsync (metadata-log.md). The pause is bounded: a voter proposes only after it has caught up, and backs off
from 1 s to 5 min if it keeps dropping out. In a CPU-bound lab run a failed proposal cost 5 s, because the
voters that had promised it waited for their fences to expire; the proposer now retries at once.

## Changes to the design's rules

- **Empty disks do not count toward the four.** "Hear from four" loses a write held by A, B and E when A
  and B are wiped and E is slow to start. A quorum needs three voters with data. A member that is half-way
  through catching up would look like an old disk, so it counts only after it has synced an entry as a member.
- **Three verified voters suffice.** Otherwise this happens with two machines down: one returns, the three
  survivors promise and stop their etcd, it dies again, and the survivors wait forever for a fourth. A
  process that has run ever since it synced an entry as a member cannot have a stale disk.
- **A cold start waits 15 s for the fifth voter, and then needs four with data.** See below.
- **New or wiped?** A marker beside the configuration. A one-time token from `init` was the alternative, but
  redeploying the configuration would bring the token back. Five reinstalled machines have no marker either;
  only the nodes' knowledge of the cluster ID can catch that.
- Acknowledgement counts only processes of the current generation. A promise is then enforced by memory, and a
  rolled-back promise on disk cannot revive an old generation.

## A cold start with four voters

The first version waited 2 s for the fifth voter and then resumed with four, three of them with data. A write
on A, B and E was lost if A and B came back rolled back, or one empty and one rolled back, and E booted 2 s
late. That was documented as "three failures", but a slow boot is not a failure that may cost an answer. The
four see the same disks in that schedule as after a plain power loss, so no rule over their disks is both safe
and live.

| Option | Wrong answers with two damaged disks and an absent voter | A restart of everything with one dead voter |
|---|---|---|
| **Require four with data, after 15 s** | Only with two rolled back | Resumes |
| The same, and freeze deletes | The same, but no file is deleted | Resumes; space is not freed until `fsck` |
| Record the log position outside the data directory | Only after snapshots of two whole virtual machines | Resumes |
| Shrink the generation around a dead voter, and require only its members | No | Resumes only if the voter died earlier |
| Require all five (`require_all_voters`) | No | Waits for an empty replacement or `force-recover` |

Requiring all five was built first and was briefly the default. It fails the common case, one machine that does
not come back from a power cut, to protect against one that needs two restored snapshots, so it became the
setting. The third and fourth options were not built. `BUG_COUNT_EMPTY_DISK_AMONG_FOUR` plants the old rule.

## A replaced generation that keeps its etcd quorum

A batch without writes was confirmed only by a compare on etcd's head key. That assumes that a new generation
takes the old one's etcd quorum away, which is true for four and five members. Of three members, one can start a
generation with the two other voters, and the remaining two are still a majority. Their writer could not
acknowledge a write, but it answered read-only and failing transactions from its old state, and never looked for
a newer writer. The model has no reads, and no partition test began with three members. Reading the code against
etcd's quorum rule found it, and `replace_three_member_generation` reproduced it on the first run.

Every batch is now a log entry, even an empty one, so no answer depends on etcd's quorum. Members of a
three-member generation also probe the voters once a second.

## An `fsck` that outlives a recovery

`fsck` unfroze deletes if they were frozen both when it began and when it ended. A second recovery in between
passed that test, and the files that it orphaned were deleted without ever being reported.

| Option | Result |
|---|---|
| Compare the state before and after, in `fsck` | A recovery can still precede the request, or one of its retries |
| Identify a freeze by its generation number or log index | Both can repeat after a restore |
| **A random ID as the freeze key's value, compared in the unfreeze transaction** | Also replaces a freeze that the backup holds. An empty value from format 1 is an ID like any other |

The request has a new name, so a meta or an `fsck` of an earlier release fails instead of unfreezing without the
comparison. The other two writes of a stale `fsck` need no ID. The transaction for an orphan looks the file up
again and does nothing during a freeze. A bad-copy report only marks a copy as damaged, and that copy stays until
a verified one replaces it.

## Slow rejoins, and reads during them

In the lab, restarted voters sometimes took over 4.5 s to rejoin. Five voters on two cores with twelve busy loops
reproduce it (`benchmarks/metadata_rejoin.py`), and logging each step gave two causes:

- Starting a generation is two etcd start-ups in series and an election: 0.5 s on idle cores and 3-4 s on those.
  Its profile is flat. Reads stopped for all of that time.
- Of two voters that restart together, one opens its database up to a second later, misses the first one's
  proposal, waits for that generation and then proposes another.

| 20 restarts of two voters, 12 busy loops | Until both are ready: median, worst | Longest gap in reads: median, worst |
|---|---|---|
| Before | 5.7 s, 12.5 s | 3.8 s, 6.0 s |
| After | 5.5 s, 6.6 s | 0.1 s, 0.3 s |
| Before, 10 restarts without busy loops | 1.1 s, 1.4 s | 0.78 s, 1.13 s |
| After, the same | 1.1 s, 1.3 s | 0.06 s, 0.10 s |

The first voter now waits a second for an absent one, which removed the worst rejoins and delays a lone one by
that second. The read gap fell because former members keep answering for their last generation: while three of them
hold no later entry, nothing later is acknowledged. An entry that only one or two of them have would block those
reads, so the proposer first lets the writer finish. The gain of that step was not measured separately.

With 30 busy loops a rejoin took 11-13 s and reads stalled for 0.4 s at most (three trials). There etcd needs 6-7 s to
start, more than the 4 s after which a member gives a generation up, and one trial started a needless second one. On
cores that are busier still, writes may never resume. A timeout that doubles would fix that and is not built.

Not built: counting a voter as verified as soon as it has caught up. Its disk may have forgotten a promise, which
gives the second schedule that Spin found below. Wrong guesses: an expiring fence, and etcd's 6 s retry of a
member's first proposal; neither appeared in the logs that were read.

**Replay.** That benchmark has an almost empty database. In lab-faults two killed voters needed 4.8 and 6.5 s to open
theirs, because RocksDB replays a memtable of up to 64 MiB on one thread. The next fault then took a third voter, and
reads waited for 7 s. A smaller memtable more than doubles the background work at high write rates
([archiver-scale.md](archiver-scale.md)). So a replica now flushes at 8 MiB, but at most every 10 s, which changes
little above 6 MB/s. Seed 41 at full size on eight cores, one run each:

| | Time to open | Read p99 during the job | Job |
|---|---|---|---|
| Before | 4.8 and 6.5 s | 5,601 ms | 141 s |
| After | 0.8 and 1.3 s | 81 ms | 128 s |

## What Spin found

The implementation had passed all 22 fault tests before the model ran. The model found two real losses, both
within the limit of two damaged disks. Both need two overlapping proposals and a restart within about 2 s,
which no test would have hit.

1. A and B promise 2, then 3. E promises 3 and generation 3 starts. E restarts rolled back, and its late
   promise completes proposal 2. C, D and E acknowledge a write in generation 2, while A and B hold an
   unacknowledged entry of generation 3, which outranks it at the next recovery. Fix: a promise request names
   the process incarnations that were probed. (`BUG_PROMISE_BY_LATER_PROCESS`)
2. The same end state with E promising 3 and restarting *before* proposal 2 begins. Generation 3 has members
   A, B and a dead E, and two of three are an etcd quorum. Fix: nothing is appended until three members have
   joined. With four or five members etcd's quorum already ensures it. (`BUG_APPEND_WITH_TWO_MEMBERS`)

The first draft of the model was too large to report either: it had not finished after 170 s. Sorting the voters to
remove their symmetry was already in. Forgetting a proposal's counters once it starts, dropping clean restarts
(they only disable steps) and guarding each step instead of allowing no-ops made it tractable.

| Model | Bounds | States | Result |
|---|---|---|---|
| guard | 3 generations, 2 damaged disks | 20,879,964 (137 s) | holds |
| guard | 3 generations, 1 damaged disk | 1,571,422 | holds; in CI |
| guard | 2 generations, 2 damaged disks | 76,442 | holds; in CI |
| guard | The same with `require_all_voters`, and so no exception | 76,442 | holds; in CI |
| guard | 2 generations, 5 empty disks, none rolled back | 150,342 | holds; in CI |
| commit | 2 attempts, 1 lost disk, power losses | 371,045 | holds; in CI |

Nine planted bugs in the guard and seven in commit each fail. `REACH_THREE_FAILURES` shows that the documented
limit is real. The guard model has one entry per generation and leaves out etcd, writer changes within a
generation, reads and the forced recovery; the append histories on real processes cover those.

## Power loss

SIGKILL keeps the page cache. The test puts all five data directories on a loop-mounted ext4 and stops it with
`EXT4_IOC_SHUTDOWN` without flushing the journal, under load.

## The steps of a new generation

Once a restarted voter has caught up, it asks the writer, or failing that another member,
for a generation with it and no fewer voters. It proposes one itself only if no writer can commit.

1. The writer finishes its entries. Each reachable voter stops its etcd, durably promises the new number and reports its log.
2. The proposer checks for a quorum and picks the latest log, preferring a verified voter's.
3. Once three have joined the new etcd cluster, that log's holder becomes the writer. After a second, another may copy it and take over.

The timeouts adapt: those of etcd's start double up to eightfold, and the wait for a needed voter's slow disk from 2 to 16 s. A client that cannot reach the
writer for 0.5 s calls it through other replicas.

## Restart loops

From a voter's third restart, each within 90 s of a rejoin, it first waits 2 s, doubling up to 32 s.

## The quorums in use

| Quorum | Why it suffices |
|---|---|
| Three *verified* voters: running ever since they synced an entry | Their disks are current, and one has each acknowledged entry |
| Five voters, three with data | At most two disks are damaged |
| Four with data, if `require_all_voters = false` | They include two of each entry's three copies |
| Five that have never had data | A new cluster |
