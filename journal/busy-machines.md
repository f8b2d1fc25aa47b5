# When the machines limit a job

## Problem

At the real link rates, 2,400 nodes on 60 machines archived 19.6 GB/s where 0.2.1 had 23.8, at 14.8 CPU seconds per GB. Stripes in flight tripled, and 497 hedges were lost
([time-table.md](time-table.md)). We blamed the processors and the admission.

**Question for the smallest cluster:** where does the time of one such machine go, and what do its processors and its tunnel allow? Six machines of eight cores with 40 nodes each
carry the same load for each machine: 47 GB in 16 MiB blocks, beside 915 reads a second.

## Runs

One run each. The first four share one set of machines, the next two a second, and the last two a third.

| Version | Stolen | Time, s | Nodes, s/GB | Idle | Waiting for disks, with verification | Most in flight | Lost hedges | Read p99 before / during, ms |
|---|---|---|---|---|---|---|---|---|
| ad82aca | 13% | 27.0 | 13.8 | 27% | 54% | 237 | 74 | 21 / 125 |
| Fewer polls and copies | 11% | 28.3 | 9.3 | 43% | 58% | 227 | 94 | 22 / 94 |
| The same, tmpfs in large folios | 18% | 24.3 | 7.7 | 40% | 61% | 225 | 76 | 22 / 137 |
| And at most 24 stripes | 10% | 30.6 | 5.4 | 60% | 63% | 24 | 2 | 21 / 58 |
| 8070d963: all below but the two rules for latency | 5% | **10.2** | 6.3 | 19% | 17% | 205 | 10 | 19 / 151 |
| The same, large folios | 12% | 11.6 | 6.0 | 24% | 13% | 217 | 2 | 23 / 265 |
| 53670a8d: with the latency's discount | 7% | 11.5 | 7.4 | 15% | 18% | 259 | 2 | 27 / 247 |
| The same, `task_priority = "idle"`; the upload was cut short | 14% | 16.1 | 7.9 | 24% | 22% | 264 | 1 | 50 / 214 |

**The first guess was wrong.** A third less CPU time gained nothing, and neither did a tenth of the stripes. Machines that were 60% idle still waited for disks that were memory.

## The cause: a backoff for disks that did not stall

The [disk queue](disk-queue.md) slows background work to 100 MB/s and 16 ms an access when reads stall, for a provider's limit on a virtual disk. It subtracted the time in the
run queue, but not a hypervisor's pauses or page faults. 100 ms of those gave the full backoff, which decays in 20 s, and one such node delays its whole stripe.

Faults also fed themselves. A fault in a file's first read made the device look like flash, so it got runs of 4 MiB, whose new huge pages faulted for longer. Nodes grew from 50 to 140 MB.

| Option | Verdict |
|---|---|
| Subtract the thread's CPU time | Misses stolen time, which the guest does not charge to the thread. |
| Subtract the steal of `/proc/stat` | It counts in ticks of 10 ms, for a core that the thread may have left. |
| **Ignore a read in which the thread never slept** | Chosen: one `getrusage` on each side. A device that delays a read makes its thread sleep. |

Stolen time during a read that did sleep still counts as a stall. The backoff was not switched off by itself; the rows from 8070d963 on also have the admission below.

## Polls

A feed gets up to eight times the rate that its encoder consumes, so it nearly always faces a closed window. The kernel reports no event for that unless bytes are queued behind the window,
which the cap's `TCP_USER_TIMEOUT` forbids. So it sampled its socket every 0.8 ms, 25 times for each frame, and late stripes added more such flows. Timers, `epoll`, `TCP_INFO` and the event loop were
a third of the profile.

The interval now adapts to one poll for half of the receiver's buffer, up to 40 ms. A wait for an acknowledgement is polled at a quarter of its duration.

## Copies

Three quarters of the bytes between nodes are feeds. They were zeroed, added and copied column by column; their records now point into the disk's buffer. A sender encrypts just before
its write, not just after the last one. A receiver leaves large frames in its socket, and decrypts one record when its step needs it.

| 96 nodes on 8 cores of a busy machine, uplinks of 1 Gb/s, one run each | Nodes, s/GB | Bytes sent for each | Context switches per MB |
|---|---|---|---|
| ad82aca | 7.85 | 1.66 | 75 |
| Fewer polls | 6.41 | 1.66 | 42 |
| And fewer copies | 6.37 | 1.80, with hedges | 45 |

So the copies gain about 8% for each byte, which is near the noise. What remains on a rack's machine, of 6.3 s/GB:

| tmpfs: read | Write | Delete | TCP | AES-GCM | Fold, CRC | Event loop, allocator, handshakes, other |
|---|---|---|---|---|---|---|
| 21% | 9% | 5% | 15% | 8% | 7% | 35% |

Large folios halve tmpfs's bookkeeping but not its copies. They gained 5 to 17%, and no other run uses them.

## Admission

| Option | Verdict |
|---|---|
| A limit on stripes that shrinks while they are late | The solver gives fewer stripes higher rates, so they stay late and the limit collapses. Not built. |
| Lower budgets, so that slow flows give their grants back | [Rejected before](slow-machines.md): it starves a host that pauses. A grant that nobody could use costs nothing here. |
| **Multiply the target speed by the cluster's median lateness** | Chosen. Each transfer reserves more, so as many fit as the achieved rate finishes in the target duration. |

Grants still fill the budgets, so no estimate can lower the throughput or touch the cap. Links that carry three transfers are unaffected, and seven modelled scenarios gave identical times.

That still left 205 stripes in flight: late confirmations raised the target duration from 1.3 to 2.5 s, to save grants that were idle anyway. Dividing that latency by the square of the lateness
**gained nothing** in so short a job, since the stripes had tripled before the first one ended. So the duration now also rises by at most 20% a second. With both, [2,400 nodes](time-table.md) had at most 770 in flight,
not 1,440. A first wave still admits its successors when it is due, because the leader hears nothing of a flow before its end.

A hedge is judged against the median lateness too. While that is high, or most attempts are overdue, none starts until three quarters of the attempts have ended.

## What the machines allow

Plain TCP between the first six machines, each sending to the five others, beside an echo of 100 bytes:

| Offered to each machine | Received, MB/s | Cores | Echo p99, ms |
|---|---|---|---|
| Nothing | | | 4 to 16 |
| 280 MB/s, which 55.6 GB/s needs | 280 | 1.3 to 2.0 | 17 to 38 |
| Unpaced | 271 to 522 | 1.8 to 2.2 | 46 to 116 |

Here the tunnel carries the target, for a fifth of the cores, and by itself raises the p99 of a round trip two to six times. A read needs two. Between the 60 machines of the full-size run it did not carry it.

## CPU time against 0.2.1

28 nodes as in [buffers.md](buffers.md), one batch, on eight cores of a machine that did other work. The versions alternated. Seconds of all roles per GB; the target is 0.55.

| | 0.2.1 | 783aaca0 | Ratios; their median |
|---|---|---|---|
| Archival, six pairs | 8.3 to 10.5 | 4.0 to 6.2, and once 8.3 | 0.49, 0.51, 0.52, 0.52, 0.59, 0.83; **0.52** |
| Rebuilding a lost node's 0.2 to 0.3 GB, two in each of three pairs | 46 to 61 | 23 to 35 | 0.43, 0.52, 0.54, 0.56, 0.58, 0.59; **0.55** |

An earlier pair with 8070d963, under a profiler, gave 0.47 for archival but 0.73 and 0.89 for the rebuilds. So small a rebuild carries 3 s of the idle cluster, and the noise is as large as the margin.

## A queue at a slow disk

Ten stripes on a disk with 300 ms accesses outlasted the timeout of 30 s. No admission can prevent that, since all ten start before the disk has been measured. A disk serves the oldest
task first, so the timeout now restarts whenever an earlier task of the node ends after waiting for a disk. That needs no new message. It does not help while even the first task
takes over 30 s, as in the open repair test; that needs progress reports.
