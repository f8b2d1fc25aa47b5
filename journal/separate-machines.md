# Runs on separate machines

## Problem

One machine cannot show two things. SIGKILL keeps the page cache, so it does not test `fsync`. And
1,000 node processes need more cores than the lab had: on 14 cores lab-thousand-nodes ran at a third of
its rate. Both were therefore run on virtual machines, with the lab's `load`, `clients`, `cap`,
`inventory` and `check` commands. Their network is a tunnel with an MTU of 60,000 and about 2 ms of
round trip, so packet headers cost less than in the lab.

## 1,000 nodes on 60 machines

One two-core machine per rack, capped at 30 or 3 Mbit/s each way; node links are not shaped. The bound is
46.6 s. "Faults" are one machine partitioned for 10 s and then another losing power for 5 s.

| Run | Faults | Time | Peak in flight | Read p99 before / during / after, ms | Cap |
|---|---|---|---|---|---|
| Control reserve of 10% of a slow cap | yes | 75.7 s | 359 | 70 / 85 / 91 | not measured |
| Reserve trimmed to 6 KB/s + 0.9% (dfb84fa) | no | 96.3 s | 3,446 | 74 / 85 / 54 | 0.967 |
| Reserve grows with the rack (75966e0) | yes | 68.3 s | 332 | 76 / 86 / 198 | 0.933 |
| Reservations, read notices, trimmed reads (df82029) | yes | 65.9 s | 286 | 42 / 75 / 53 | 0.941 |

The checker passed and no read failed in all four. Other tuning changed between the runs too.

- **A check that could not fail.** In the first run `cap` reported a peak of 0.0 on every machine and
  exited with success. It parsed an Ethernet header, and a tunnel has none. It now starts at the IP header
  and fails if it saw no archival packet.
- **A gain in the model and the lab was a loss here.** The smaller control reserve was tuned on racks of
  five. With 16 nodes a rack, requests batch less, and stripes whose flows had finished queued for their
  verification. The first guess, from the count in flight, was unbounded admission; the progress log
  showed links finishing near 60 s and commits trailing.
- The p99 after the third run, 198 ms, is unexplained. Its p50 was unchanged, the phase is only 15 s, and it did not recur.

### With photos and the new storage

`scenarios/machines-thousand-nodes.toml`: 12 GiB of photos in packed blocks of 256 KiB, on the same 60 rack machines. Five
eight-core machines run the voters, four gateways and the archiver, and a sixth the clients. A fast rack is partitioned from 12 s
to 22 s, and another has no power from 30 s to 35 s. Orphans were quarantined for 5 s. The bound is 46.6 s, and the goal was 1.4 times that.

| Commit | Seed | Time | / bound | Aborted attempts | Peak in flight | Read p99 before / during, ms | Cap | Requests checked |
|---|---|---|---|---|---|---|---|---|
| d4f6d73 | 6201 | 67.4 s | 1.45 | 277 | 1,368 | 50 / 55 | 0.943 | 263,204 |
| 66100a4 | 6202 | 67.7 s | 1.45 | 128 | 1,241 | 29 / 47 | 0.944 | 258,175 |

**The checker passed and no read failed in both; the time goal was missed by 2.5 s.** The cap is the peak over the 59 machines that kept their
power. Each row is one run on newly started machines, whose processors can differ by a factor of two, so the p99 ratios of 1.1 and 1.6
do not show a change in the product.

- **A wrong guess.** In the first run, 203 attempts finished their transfers and were refused at the commit, because a node had
  restarted after it verified a kept replica. That is 4% of the stripes, about the size of the miss. Since 00c7921 such a node verifies again, and
  32 were refused. A fast uplink then carried 2% fewer bytes, but the job was no shorter. The seed and other scheduler changes differ too.
- **Where the time goes.** The model takes 62 to 63 s without any fault, which is 1.34 times the bound. In the second run the average fast uplink carried 60.5 MB
  each way, which is 53.8 s at its cap and 57 s at the 94% that archival reaches. The other 10 s are the start, the faults and the end; they were not separated.
  Slow uplinks used 52% of their cap outwards and 62% inwards.

## 1,000 nodes on one machine

A profile on a busy machine projected a need for 45 cores. That was wrong: on 32 idle cores the job runs at full rate with a
fifth of the CPU unused. Without faults, three alternating runs each, seed 7:

| Commit | / bound | Fast uplinks' use of their cap | In flight |
|---|---|---|---|
| 0f84196 | 1.40-1.46 (six runs) | 88% | 286-299 |
| 6d38422: prices follow planned load | 1.41-1.43 | | 298-309 |
| 617b28a: reservations, few flows per uplink | 1.44, 1.45, and 1.53 with stolen CPU | 86%, falling to 81% | 223-256 |
| f15fae5, seeds 201-203 | 1.36-1.39; 0f84196 gave 1.40-1.43 | | 248-263 |

The regression led to more attempts per uplink (e163f81). The archiver's main thread was at 100% in all of them, because
it polled the engine after every event; polls are now spaced by the number of attempts (13dde5a). A profile at 340 nodes
showed no other large cost. Nodes spend 250 ms of CPU on a stripe, mostly waking with cold caches, a fifth of it in OpenSSL.

## Power loss

32 nodes on eight machines, five metas on five, gateways and archivers on one; 3 GiB archived while
clients read, write, overwrite and delete. Power is cut, dropping unsynced writes, on one rack, then all
racks, all metas, and everything, twice. Every rack holds both parities and kept replicas.

In the first run the job finished with no operator, no acknowledged write was lost and no read was wrong.
The checker reported one orphan: the file of a write whose gateway had lost power. Such a write stays open
for ten minutes, and the disks were listed after four. `docs/guarantees.md` now states that delay.

The second run (360dcd9) had eight power losses and listed the disks after those ten minutes: no violation in
44,484 requests, no orphan, and a clean `fsck`. 1,672 reads and 132 writes failed, in a run where every
machine was down three times.

### With open blocks, compaction, several disks and recombination

`scenarios/machines-power-loss.toml`: 32 nodes of two disks on eight machines, three of them slow racks; five voters on five; a gateway and an
archiver on each of two. The lab's clients read, write, overwrite and delete photos, and the six clients of `test_audit.py` use a
bucket that is not archived. `repair_share` was 0.6 and the quarantine 5 s. Power is cut on one rack, the slow racks, the fast racks,
all racks, all voters, both gateways, and everything at once; one partition cuts off a rack and two voters. In the first three runs the cap is
recorded until the first rack loses power.

| Commit | Seed | Power losses | Lab requests | Failed reads / writes | Audit operations | Stripes, recombined | Cap | Result |
|---|---|---|---|---|---|---|---|---|
| d4f6d73 | 6101 | 14 | 144,840 | 1,528 / 1,641 | 29,518 | 399, 23 | 0.951 | No violation, no orphan, a clean `fsck` |
| a4f0b3b | 6102 | 15 | 126,584 | 1,396 / 1,292 | 25,722 | 401, 0 | 0.947 | The same, but for one [wrong alarm](audit.md#wrong-alarms) of the audit's client |
| 74e5423 | 6103 | 6, none of a gateway | 77,541 | 0 / 26 | 20,274 | 407, 3 | 0.948 | No violation, no orphan, a clean `fsck` |
| 42e9eb4 | 6104 | 11 | 145,853 | 2,196 / 1,871 | 46,032 | 405, 1 | 0.948; 0.966 after a power loss | No violation, no orphan, a clean `fsck` |

- Customers' writes and compaction keep the slow uplinks busy for many minutes. All declared uplinks were therefore raised to
  200 Mbit/s near the end of each run: in the third after the last power losses, in the others before them.
- The first run had eight recombined stripes between its power losses before that change, the fourth had one, and the others none. Why the later ones had so few was not examined; the lab's
  audit-recombination had 21 of 299 on a4f0b3b.
- In the first run, compaction rewrote over 1 GB. A listing of the disks 9.7 minutes after the gateways had lost power showed ten orphans,
  as in the earlier round; one minute later there were none.
- Loading the 2.1 GiB took 88 s, 199 s, 150 s and 80 s. The first and fourth runs had other machines, with 2 ms of round trip against 3 ms. Whether a change to
  the write path, such as 4b7b34a, adds to the difference was not measured.

## The final audit: power loss, a restore and real clocks

A model that wrote none of the code ran these four parts in turn on 42e9eb4, on one cluster of 16 machines and 42 cores.
**None lost data, gave a wrong answer or broke the cap.** Each ran once.

### Power loss

This is the run with seed 6104 above, with `reconcile_interval` at 60 s. Power was cut once on one rack and once on both gateways, and twice each on the slow
racks, all racks, all voters and everything. Compaction rewrote at least 1.2 GB.

- `cap` was restarted before the nodes after each power loss, until the uplinks were raised after the job. That gave 8 recordings
  from before a machine's first power loss and 31 from after one.
- Under the full customer load, archival often had only 19% of the slow uplinks' cap. After 5.5 minutes the load was reduced in steps to none, and the job ended at 580 s.
  The full load then resumed for the last three power losses, during compaction.

### A restore with two lost nodes

The backup was taken after loading and before the archival, with eight blocks open. Of its 36,396 objects, 19,116 were neither deleted nor overwritten in
the run above. After that run's checks, all servers lost power, two nodes in different racks lost all their disks, and every voter's directory was moved away.

| Step | Result |
|---|---|
| `restore`, `force-recover`, then `fsck`; all servers lose power 4 s into it | `fsck` fails with 32 `unchecked_node`, and deletes stay frozen |
| `fsck` again, while the first still runs | It decodes 255 blocks. **All 19,116 objects are exact.** Of the other 17,280, 1,538 have the backup's bytes and 15,742 fail; none is wrong. |
| Drain the two nodes, delete the 17,280 again, `fsck --force-unfreeze`; all servers lose power at once | The 6,494 orphans are deleted, `fsck` is clean, and all 19,116 are exact |

The machine that ran `fsck` kept its power, and no power loss fell into the decoding of the 255 blocks.

### The writer's clock

The system clock of the writer's machine, which etcd shares, was wrong for 40 s. Meanwhile another voter was restarted, and then the one with the wrong clock.
One client wrote and read a key in a loop, without retries.

| Clock | That voter | Failed probes | Longest probe | Largest error of `LastModified` |
|---|---|---|---|---|
| 400 days behind | Warns, serves and rejoins | 0 of 266 | 3.3 s | 1.1 s |
| 12 years ahead | Exits because the CA has expired; rejoins when started after the correction | 0 of 313 | 3.2 s | 1.1 s |

Afterwards all five voters had the same position, all objects were exact and `fsck` was clean.

### Recombination

Because the first job recombined only one stripe, the restored data was archived again, with uplinks of 80 and 8 Mbit/s and no customers.
All racks lost power, and later all servers. Of 357 stripes, 12 were recombined: 8 before the first power loss, 3 between the two and 1 after them.
The cap peaked at 0.947 and `fsck` was clean. All 19,116 objects were exact, also with a slow rack switched off.
The lab's independent check of the disks ran only in the first part.

### Observations that break no promise

These were not fixed in 42e9eb4.

- **`fsck` looks hung when many objects are broken.** It confirms each with one lookup at a time and prints no progress: 211 s for 28,800 such
  problems and 123 s for 15,940, against 3 s for a clean cluster.
- **A job's count of skipped blocks restarts at each takeover.** It fell from 70 to 4, and ended at 239. Two stripes before the end, `archive status` showed 121 MB left,
  nearly all of it deleted blocks.
- **`status` once listed 28 running nodes and a running voter as down.** The command overlapped a change of generation, so the new writer probably had no heartbeats yet.
  The next one was right.
- **A voter's rejoining paused writes for 2.9 to 3.3 s,** all four times, on lightly loaded two-core machines. One of the four had no wrong clock.
  `docs/metadata.md` said about a second.

## The short repeat on 9abf054: a restore that forgets added disks

de30680 changed `disk-list` after the final audit. A model that wrote none of the code therefore ran the same scenario once more, with
seed 7319, on 16 machines and 42 cores. **It lost no data, gave no wrong answer, kept the cap and showed no phantom disk.**
No gateway lost power, and the parts with lost nodes and wrong clocks were not repeated.

**Archival.** Under both sets of clients, power was cut on one rack, all racks and all voters. The clients stopped after 3.5 minutes, and the job ended
at 436 s with 413 stripes. The cap peaked at 0.955 in 17 recordings. The uplinks were then raised to 1,000 Mbit/s, and all racks and voters lost power.
`check` found no violation in 86,183 requests and the inventory, and `fsck` was clean. No lab read failed and 52 writes did; the audit's clients
had no violation in 12,490 operations, with 2 failed requests.

**Restore.** The backup preceded the archival. Of its 36,458 objects, 26,882 were neither deleted nor overwritten.

| Step | Result |
|---|---|
| On six nodes in three racks, `disk add`, then a drain of both earlier disks; all racks lose power | The added disks hold 543 copies, and `fsck` is clean |
| The voters and two of those racks lose power; an empty directory replaces one added disk; `restore` and `force-recover` | All six disks are recorded again: five up and that one absent |
| `fsck --force-unfreeze` | It decodes 28 blocks, reports the `unchecked_disk` and refuses to unfreeze |
| That disk returns; `fsck` | It is up within 2 s. **All 26,882 objects are exact.** Of the other 9,576, 3,617 have the backup's bytes and 5,959 fail; none is wrong. |
| Delete the 9,576 again, `fsck --force-unfreeze`; racks and voters lose power, and the empty directory replaces the disk for another 25 s | `fsck` is clean, all 26,882 are exact, and the 70 disks are up with the indexes and paths they had before the restore |

The node writes an `identity` with only a new `disk_id` into the empty mount point. That directory was still refused after the restart.

## The commands in use

For faults of your own, as in the other `scenarios/machines-*.toml`, these commands take `--cluster cluster.json` of any cluster with `[gateway] plain_http = true`.
`check` covers wrong bytes, linearizability, parity, placement, missing copies and orphans, but not the order of deletes.
`bound` prints the uplink bound, and `cap` checks one interface.

```sh
stripeline-lab load S.toml
stripeline-lab clients S.toml --history history.jsonl    # on one machine, until SIGTERM
stripeline-lab inventory --output final-$HOSTNAME.jsonl  # on each machine, once quiet
stripeline-lab check S.toml --history history.jsonl --inventory final-*.jsonl --report check.json
```
