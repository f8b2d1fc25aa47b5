# Traffic that the system handles badly

Loopback and tmpfs hide these cases, so all run on the lab's shaped links. The machine had a load average of 70 to 280 on 32 cores throughout, and gave a lab run
one to four cores. Counts and rates that a link or disk limits are reliable; rates that the processors limit vary by a factor of four. "Before" is 06b91e47.

## One viral object

`benchmarks/hard_traffic.py viral`: 21 nodes in 7 racks, uplinks of 25 MB/s, disks of 8 ms without a page cache, and four gateways. A crowd reads one object that
nobody has read before, and one other customer reads 16 KiB objects. A *fetch* is the object's size in bytes that left the racks; the least is one for each gateway. Two runs each.

| Object, clients | State | MB/s, before | After | Fetches per gateway, before | After | The other's p99, ms, before | After |
|---|---|---|---|---|---|---|---|
| 64 KiB, 128 | Replicated | 21, 22 | 129, 414 | 2,044, 2,087 | 10, 9 | 567, 154 | 218, 126 |
| | Archived | 94, 413 | 51, 197 | 143, 186 | 9, 19 | 332, 56 | 624, 201 |
| 32 MiB, 64 | Replicated | 136, 141 | 809, 858 | 17.9, 17.6 | 1.9, 2.1 | 2,798, 2,658 | 291, 151 |
| | Archived | 263, 342 | 409, 724 | 5.7, 5.6 | 1.6, 2.1 | 726, 505 | 1,308, 216 |
| 320 MiB, 24 | Replicated | 145, 145 | 370, 550 | 6.4, 6.4 | 1.1, 1.1 | 1,448, 1,063 | 1,283, 348 |
| | Archived | 83, 133 | 267, 258 | 10.1, 6.2 | 2.0, 2.1 | 1,726, 928 | 365, 341 |

There were three causes.

1. **The cache took only archived objects.** Three disks give 375 reads a second, which is the 22 MB/s above, and a video filled every uplink.
2. **Popularity was decided once, at a download's start, from the eighth request on.** Six clients of a film at each gateway never qualified.
3. **Concurrent misses each went to the nodes.** The archived rows show this and the second cause alone, since their cache existed.

| Option | Verdict |
|---|---|
| Cache replicated objects from one request a second, like archived ones | It copies objects that three disks serve easily, and hides a bad replica from a serial reader that verifies. Not built. |
| Cache a slice when two reads of it overlap | Every read would register with the process, and a retry would overlap with its own first try. Not built. |
| **Cache an object once four clients read it at once** | Chosen. Concurrency is rate times latency, so it rises exactly when the holders queue. The object then stays popular at a request a second. |

The first MiB of a request is part of that key, because `aws s3 cp` reads ten ranges at once and shares no byte among them. Each slice asks again, so the first
three clients join in too. Equal reads of a popular slice wait for one request. If that fails, each tries by itself, unless it has waited half the timeout.

All lookups of one key go to one metadata group, so a batch now sends equal ones once. By itself, with the cache off and 256 connections, that took the voters from 58 and 65 µs a request to 42 and 56,
idle time included. A batch still has at most 32 callers, so the number of RPCs is unchanged.

**Cost.** The archived photo looks slower above, but it comes from the cache in both versions. Three alternating pairs on loopback gave it 130, 118 and 109 µs of gateway time before, and 106, 128 and 116 after.
Uniform reads of 4 KiB took 261, 234 and 252 µs before, and 254, 260 and 271 after: up to 4%, within the noise.

**What remains.** With one fetch for each gateway, all seven uplinks would allow 2,800 MB/s for the video and 1,050 for the film. The first three clients each fetch 8 MiB before the fourth
arrives, which doubles the video's bytes. A film's readers advance together through a window of 8 MiB, so an archived one uses only about two uplinks at a time. Gateways do not share their caches.

## One hot prefix

`hard_traffic.py prefix`, with 200,000 keys of 256 bytes in sequence, on one gateway. Keys hash to groups, so a prefix has no group of its own. One run; nothing was changed.

| Step | Result | Limit |
|---|---|---|
| PUT, 1,024 connections | 3,200 a second | The processors |
| GET, Zipf 0.8 | 369 a second | Neighbouring keys share a block, and its three disks give 375. With disks that take no time, 1,170 (the processors). |
| List the first key, delete 1,000, repeat | A listing takes 45 ms, p99 176 | |
| List the emptied prefix | 19 ms, past 200,000 deletion markers | |

The deletion markers were the expected problem, and are none at this size. The GETs are one only without a page cache, or before it is warm: the prefix has 51 MB.

## A mass expiry during a job

`hard_traffic.py expiry`: a job of 300 MiB at a share of 3%. A rule expires everything 3 s after its start. One run; nothing was changed.

| What expires | Job, s | Expiry | The other's GET and PUT p99, ms |
|---|---|---|---|
| Nothing | 20.9 | | 72, 246 |
| 300,000 objects of another bucket | 22.1 | 126 s | 108, 349 |
| The job's own 300 objects | 14.5, with nothing archived | 3.7 s | 102, 197 |

Expiry takes 256 objects for each commit, one step at a time: 2,400 a second here, and 10,600 in a calmer run of half the size. Several steps in flight would raise that, by taking the writer's time from customers. Not built.
Attempts whose blocks have expired run until their commit is refused, which cost 8 s of the links.

## All nodes restart together

`lab-mass-restart` with `--scale 0.4` kills 60 nodes with 62 stripes in flight. The lab needed 4.1 s to kill and start them, and 5.5 s in a second run.

No read failed: the longest waited 3.6 and 5.5 s. The 5 and 4 uploads in the outage failed. The uplinks were back at their rate 7.2 and 9.8 s after the kill, the job took 45 and 51 s against a bound of 19 without
the fault, and no promise was broken. Nothing was changed.

## Slow uplinks that customers keep full

`lab-full-slow-uplinks` with `--scale 0.5`: readers take 65 to 88% of four slow uplinks. One run; nothing was changed.

The job archived 80% of its bytes in 4 s, and the rest in 119 s. It got 1 to 7% of those uplinks; its floor is 6%, a fifth of the cap, at which the bound is 50 s, not 10. Flows also yield to each read and queue behind them.
Read p99 was 310 ms before, 417 during and 432 after, so the job itself cost the readers nothing measurable. Ending it sooner would take that from them.

## Hedges when machines limit a job

At the real link rates, [301 wasted attempts](reads-at-full-size.md) carried 13% of the traffic. The engine's test driver reproduced that once each rack's attempts shared that rack's processors, and racks differed:
1,200 stripes, with about 950 in flight. Cells are seconds, then hedges.

| Racks' speeds | Before | At most 4 + 1/16 of the attempts | **4 + 1/32** | No hedges |
|---|---|---|---|---|
| 100 to 40 plans a second | 4.8; 158 | 4.2; 56 | 4.1; 29 | 4.1; 0 |
| 100 to 10 | 16.8; 190 | 15.5; 169 | 15.7; 34 | 15.3; 0 |
| Unlimited; 29% of the attempts at 0.4 of their grant, 1% at 0.05 | 5.0; 125 | 5.05; 64 | 4.9; 33 | 4.8; 0 |
| The same at 0.15 | 7.1; 73 | 7.5; 47 | 7.45; 28 | 7.5; 0 |

When everything is *equally* slow, no hedge started before either. The waste comes when the median attempt is nearly on time and many are late: a hedge is then judged by its links, and meets the same slow racks.

- **Wrong guess:** expect a hedge to run at its target speed while the cluster is slow. That changed 27 hedges to 24, and nothing elsewhere.
- **Chosen:** the most overdue attempts first, under a limit that each lost hedge lowers and each winning one restores. It needs no estimate of the cause.
- 3cae3050 let the limit fall to one, and counted superseded attempts, whose cancellation waits for the slow node. One stuck pair could then block all others. With a floor of four, the first row has 35 hedges in 4.1 s.

The cost is the last row: 5% where many hedges would win. Six modelled scenarios gave identical times with the first version. With one or five crawling nodes, 24 modelled runs took 0.70 to 1.04 of their earlier time.
One such lab scenario took 34, 34 and 52 s before, and 56, 19 and 26 s after. The change was not run on 2,400 nodes.

## "The metadata writer is busy"

Lab runs on a loaded machine [lost their writer](urgent-repair.md) for over 10 s. At a load of 280, one run changed its writer over a dozen times, and the whole lab got 2 cores.

Linux divides the processors among sessions first (`sched_autogroup_enabled`). `cluster up` starts each process in its own, but the lab's 71 roles shared one, with the emulated disks at a higher priority. Voters missed their
timeouts and replaced each other. The message misled: it also stood for a new writer that still waited for its first quorum, and now says so.

The lab now gives voters and archivers their own sessions. In one pair of runs side by side, the old lab changed its writer once and the new one never; read p50 was 58 and 25 ms. That is one pair, not a proof.

The starved run also ended with 25 orphans, after 600 uploads had failed at their commit. Such files [stay for days](../docs/guarantees.md) by design; these were not matched one by one.

## One decoded stream

The `decoded-stream` row of `compare_s3.py` reads one block again and again, and its small cluster has blocks of 4 MiB. So [296 MB/s](s3-peers.md#one-decoded-stream) was the latency of four slices, not a stream.
`benchmarks/decoded_stream.py` reads a block of 64 MiB.

At a load of 100 to 140 it gave 163 to 227 MB/s. In 2.7 s the busiest thread ran for 0.64 s and waited 1.76 s for a processor, so it would allow 840 MB/s (computed). A decoded GB costs the gateway 6.5 s and the nodes 10 s.
400 MB/s also means 32 Gb/s into the gateway: a link of 25 Gb/s allows 310.
