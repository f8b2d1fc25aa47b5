# What fault runs in the lab found

Runs were on 8-core virtual machines unless stated. At full size those are CPU-bound, so the times show
what goes wrong, not how fast the product is.

| Runs | Violations | Wrong reads | Failed reads | Jobs unfinished at 400 s |
|---|---|---|---|---|
| `lab-faults`, seeds 1-10, full size | 0 | 0 | 0 | 0 (172-302 s) |
| `lab-faults` x 0.4 with a smaller batch, 4 placements x 3 stripe policies | 0 | 0 | 0 | 2, both `two-rack` |
| `lab-faults`, seeds 11-20, full size, after the fixes below | 0 | 0 | 0 | 0 (173-318 s) |
| The same 12 combinations after the fixes, two labs to a machine | 0 in the 11 that finished; 8 `orphan` findings in the other | 0 | 0 | 1, `two-rack` with `locality` |
| `stripeline-lab generate`, 51 seeds | 0 | 0 | 0 | 0 |
| The 12 combinations with pins and the write window, two labs to a machine | 0 | 0 | 0 | 0 (106-206 s) |
| `lab-faults` x 0.4, seeds 21-30, two labs to a machine | 0 | 0 | 0 | 0 (157-251 s) |

No run broke one of the five promises. The unfinished job led to [pins](deletes-during-archival.md) and the
[write window](write-window.md), and its orphans are explained below.

## Findings in the product

| Symptom | Cause, from the logs | Outcome |
|---|---|---|
| 260 of 646 aborted attempts failed on "No such file" | A block deleted after selection was noticed only when a node opened its file | In the next run 20 of 163 did; that run also had a third of the deletes, so the gain is not isolated |
| A 70 s tail, and 9-23 corrupt copies still in use at the end | A node with every piece corrupt was discovered one piece per failed attempt, about 10 s each on a slow uplink | One damaged copy now makes the node verify its next 512 at once. None was left in seeds 11-20. |
| Read p99 of 4.4-5.2 s in 5 of 10 seeds | In the two seeds examined, two restarted voters had not rejoined 4.5 s later, when the writer was killed; the next proposal then waited 5 s | A failed proposal is retried at once. One of seeds 11-20 still has a fault with a p99 of 5 s. Why the voters took 4.5 s is not explained. |
| Two `two-rack` jobs unfinished | Slow uplinks carried 19-54% customer load outward and bursts of writes inward; archival got 3-9% of the link. An attempt lasted 75-110 s, long enough for a delete to invalidate it | Fixed by [pins](deletes-during-archival.md) and the [write window](write-window.md) |
| `three-rack`: fast uplinks idle for the last 55 of 144 s | A few stripes with 2 MiB blocks pulled through slow uplinks | 93 s in all after the scheduler's work on the tail |
| 1,000 nodes took 75 s to start, or never did | On shared cores their TLS handshakes with `meta` timed out and were all repeated | The lab starts 128 at a time: 21-27 s |

## The eight orphans were slow compactions

They were counted 120 s after the job was cancelled (the default is 300 s), and the count was falling. The
checker now reports extra replicas in a stripe that is being compacted as `unfinished-compaction`, still a
violation. A run with six times the deletes, stopped at 140 s, reproduced the picture: up to 18 such findings
and one `orphan` for the unfinished files, all gone after 176 s.

That was too slow for idle links. Whenever four repairs were waiting anywhere, each was granted 23% of its
slowest link, and a grant never grows: 21 KB/s into a slow rack, 100 s for a 2 MiB block, five blocks in turn.
The same limit had left four pieces of a wiped node missing for more than 270 s on seed 12. A link with a repair
share under 500 KB/s now runs one plan at a time at the full share, and the same run is quiet after 43 s.

Plans wait for a link in order of arrival, so an urgent repair can wait for one step of each running
compaction on its links.

## What slow reads wait for

| Wait | Size | Outcome |
|---|---|---|
| The queue that a PUT builds on a slow downlink | 0.5 s for each round trip; up to 2.3 s for a read that decodes | Removed by the [write window](write-window.md) |
| The lookup, while `meta` starts a generation for a returning voter or replaces its writer | 0.6 to 0.95 s for all reads, three times in a run; up to 5 s on full cores | Lookups now continue while a voter rejoins; see [the guard](metadata-guard.md) |
| The lookup, while three of five voters are out | 7 to 13 s in four of seeds 21-30, with three cores for the cluster | Open. In the seed examined, two restarted voters took 3.7 and 4.6 s to open their databases, and the writer was killed 4 s after their restart. Alone on eight cores they take 1 s, and that seed's slowest read 1.1 s |
| The end of the pause, during the 3 s in which two nodes are paused and a rack is cut off | 2 to 3 s for one or two reads in some runs | Inferred from their end times: too few of their copies are reachable |
| The bytes themselves | 131 ms for 64 KiB from a slow rack at `--scale 0.4` | |

## Why lab-faults takes three times its bound

Seed 20 with `--scale 0.4 --set data.cold_size=4GiB`, bound 41 s, single runs on cores that were not full:

| Scenario | Time | Crossings | What is added |
|---|---|---|---|
| Reads only | 87 s | 3.6 | The bound assumes equal blocks. A fifth are 16 KiB to 2 MiB, a parity is as long as the longest, and about 125 slow-only blocks form few stripes of similar length in one rack. Flows also pause for reads |
| With writes and deletes | 115 s | 3.9 | PUTs take 35-60% of the slow downlinks, and a delete regroups nine blocks |
| With the faults | 233 s | 4.55 | About 10 s without a leader, 47 aborted attempts, and a 120 s tail in which the slow uplinks send twice the bound's bytes and also import blocks |

The last row varies with which attempts the faults hit: 140 to 233 s over five runs. After the later changes to
planning and admission it took 138 s.

## A broken object stopped the metadata service

fsck's `broken_object` had no test. The first one, with an absent block record, aborted the process: the
lookup that confirms the finding took the record's presence for an invariant, and a client would have
retried on each member in turn. Such a lookup now returns `DataLoss`, and the object can be deleted.

## fsck passed a stripe that had lost a piece

`test_audit.py` once found a piece's file absent just after `fsck` had passed. The logs show that its stripe was
being compacted; the records were gone by then. A test with such a stripe shows how it happens: the loss margin
counted a piece whose live copy is damaged as long as it had a spare. A spare may share its node with another
piece, so the margin was too high, for `fsck` and for the order of repairs. Only live copies count toward it now.

## Wrong guesses

- **Kept replicas in slow racks starve the slow uplinks.** 11% of reads could be served only by slow racks,
  against 3% of blocks. But 8.7% already were before archival: that seed's most popular key lay in two slow
  racks. Archival added 1.1 points.
- **1,000 nodes collapse because too many stripes are admitted.** With at most 60, 150 and 520 attempts in
  flight, 8 cores archived 71%, 49% and 100% of 2 GiB in 150 s, with 1,300, 2,700 and 3,300 aborted attempts.
  A limit does not help. Leases expire in bursts, and the clients, alone on their core, stall for 100-300 ms
  too. The suspect is the machine's page migration (`kcompactd`), which must unmap a shared library's page
  from 1,000 processes; that is not confirmed.

## A metadata outage under overload

An audit run with no fault had no metadata writer for four minutes, and failed 116,894 reads. It began in the second in which
other runs raised the load average to 400 on its cores. The suspicion was a retry storm that outlasts its cause: a gateway repeats
each pending lookup every 150 ms, and a meta polls each waiting query every 10 ms. The same scenario (47 hosts, 500 reads/s) was
then run with all five metas paused for 15 s:

| Cores for the whole cluster | Result |
|---|---|
| 8, without the pause | No failed read; the job takes 55 s |
| 4 | Only reads sent in the first 5 s of the pause fail; the job takes 60 s |
| 2 | The same, but for 15 reads; 101 s |
| 1 | Reads take 4 s before the pause and about 20 s after it, 5,506 fail, and nothing is archived in 200 s |

So the cluster recovers when it has the CPU for its ordinary load. No run lost data or gave a wrong answer. Retries still
add load when it is short of CPU; a retry budget for each gateway is the next thing to try.

## Findings in the lab itself

- The linearizability search tried every subset of a key's failed writes, and did not end with 19 of them after
  a long metadata outage. It now tries a failed write only directly before a read of its value.
  Dozens of concurrent successful writes did the same; those that no read returns are now ordered at once.
- A PUT that timed out was committed 50-85 s later, after the final read, and the disks then contradicted that
  read. The lab now reads again while it waits for the cluster to be quiet.
- `--scale` left `overwrites_per_s` unscaled, which saturated the slow downlinks and timed out PUTs.
- With an equal share of the cores, 1,000 nodes starved `meta` until its writer changed six times in 40 s.
  Above 256 hosts, nodes now run at a lower priority, since in a real cluster they do not share cores with
  it. Doing so at every size let other programs starve small labs: a 22 s test took 83 s on a busy machine.
- On machines joined by tun links, `stripeline-lab cap` looked for an Ethernet header, counted nothing and
  passed. It now parses from the IP header, and a run with no archival packet fails.
- A repair's unfinished file is reported as an orphan. Two runs ended so, and the first guess was that their
  `--settle-timeout` of 120 s was too short. The fault was [repair's](repair.md#steps-that-waited-for-slow-racks), which
  copied blocks for minutes after they had been archived.

## 1,000 nodes on one machine

`lab-thousand-nodes` with its faults, on 14 cores: no violation, no failed read, cap 0.84, 2.36 crossings, 430
stripes in flight at the peak. It ran at 55-67 MiB/s and had archived 73% when it was stopped at 174 s; the
bound is 47 s. The cores were full and the profile is flat: kernel 47%, `stripeline` 15%, libc 13%, libcrypto
12%. In proportion, 1.4 x the bound needs about 45 such cores.

## A delete before the disks are open

`test_archive_crash_nodes.py` once ended with one extra file. Its node reported an unknown file in the reconcile after a restart, 0.2 s after an attempt was aborted.
A node serves from its registration on, 60 ms before its disk opened in that run. By reading, a delete that names no disk then went to no disk and was acknowledged,
so the file waited in quarantine. Such a delete is now deferred for each disk that is opening. A unit test covers that; the race itself was not reproduced.

An independent review found that the first fix (183cd85) had no effect, because setting the disk's mode cleared the mark. It also found that a reconcile after a
restore counted a copy with a deferred delete as present; it now reports that copy as missing. On 183cd85, `test_audit.py` recorded 2,605
operations without a violation. `test_multiple_disks.py` now reproduces the second case, and fails without the correction. The mark is gone:
the disk set keeps an entry for every disk that is not open.

## Deletes after swapped mounts

A node notices swapped directories after up to 10 s. Deletes meanwhile found nothing and were acknowledged, which left 136 files for the quarantine (audit
finding 38). A delete now also searches the other disks unless the named one removed the file. Searching only for absent files, and not for deferred
deletes, left 5. Access through directory descriptors would remove the cause, but would keep an operator from unmounting a disk; it was not built.

## Two intermittent test failures

- Two test clusters drew the same loopback address, twice in one run. Each now reserves its address with a socket.
- `test_forecast_load.py` compared two forecasts of `auto`, which differ by up to 18% on an idle cluster with 40 blocks, and 15% with 600. It now uses
  `chain-naive`. In an independent check, a planted bug failed both versions four times of four, the old by a factor of 2.9 to 6.1 and the new by 6.6 to 7.2.
  The variation of `auto` was not examined.

Three more tests failed once at a load average of 130, and were not changed. By their logs, the product recovered before the test looked: a node recreated
`incoming/` during the job (`test_archive_bad_disks.py`), and repair replaced a copy before its node restarted (`test_node_disk.py`). In
`test_rack_spread.py`, repair probably copied to the first nodes that returned.

## A PUT that never found a live block

Audit finding 43 looked like overload, but needs no fault: PUT 4,097 bytes, delete them, PUT 65,430 bytes. That write spanned the deleted block and a new one.
`meta` refused the first and deleted the unused second, which the gateway kept for the retry, and so on for 30 s. A retry now abandons all blocks of its write.
