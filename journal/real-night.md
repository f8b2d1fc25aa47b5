# A real night at full size

## The question for 71 machines

The job on 2,400 nodes has only run alone: one metadata group, equal objects, no writes and no faults, for 40 s. Does it stay within 1.5 times its bound, and
reads under 200 ms, over five minutes with 335,000 blocks in four groups, uploads, deletes, stalls, a lost rack, a partition and two failovers? Where does the time go?
One machine cannot answer: the batch needs 1 TB of memory, and a rehearsal on 11 racks has too few rack triples to reach even two times the bound.
`scenarios/machines-real-night.toml` is the smallest form that keeps the node count and at least 40,000 blocks in each group.

## The runs

Sixty machines of eight cores are one rack each. Five run a voter of each group, two an archiver, and four only a gateway. Another 58 gateways are on the racks' machines,
except the two that get cut off. Data is on tmpfs, the MTU is 60,000, links are not shaped, and all settings are the defaults, with hot replicas and rebalancing.
Customers make 4,800 range reads a second (Zipf 0.8, half of them in the batch), 20 uploads, 20 deletes and 2 overwrites. The reads' bytes are a 64th of the 10 GB/s that
one uplink for each rack allows; uploads and deletes are an eighth of a 64th of Julebrook's, for the same reason.

| At, s | Fault | Stripes in flight, run 1 / 2 |
|---|---|---|
| 20, 40, 100 | 24 nodes stop for 5 s, a rack's for 3 s, six for 15 s | 724 / 734, 668 / 675, 536 / 456 |
| 63 / 65 | r3 is cut off, and its nodes are then killed for good | 596 / 608 |
| 133 / 135 | r20 is cut off for 30 s | 533 / 521 |
| 190 | The archiver's leader is killed | 514 / 516 |
| 230 | The root group's writer is killed | 497 / 498 |

Run 1 is 21f4b5ba. Run 2 adds the two fixes below, and half an hour of other changes. It ran on other machines, with a standby archiver of four cores instead of eight.
Each is a single run.

## Where the time goes

The limit is the uplink bound, 0.2 x 350 GB over the sum of the caps, with each rack's cap left out while it is down. The table is from packet counts, file events and `/proc`,
except for the grants and waits, which the archiver reports.

| | Run 1 | Run 2 |
|---|---|---|
| Time / limit | 338.9 s / 247.3 s = **1.37** | 328.5 s / 247.2 s = **1.33** |
| Archived | 347.4 GB, 33,871 stripes | 347.4 GB, 33,724 stripes |
| Racks, 50% / 90% / last: 1% of their bytes moved, s | 8.1 / 8.3 / 8.9 | 8.2 / 8.3 / 8.9 |
| The same: 99% moved | 330.9 / 331.2 / 331.6 | 323.6 / 323.9 / 324.4 |
| The same: last file deleted | 336.7 / 338.3 / 338.4 | 328.4 / 328.5 / 328.5 |
| Up to the 90%, fast racks' processors: computing, disk, idle, stolen (worst machine) | 20%, 0%, 65%, 16% (66%) | 22%, 0%, 75%, 4% (33%) |
| Median use of the cap: fast racks; slow racks out, in | 82%; 62%, 51% | 84%; 61%, 52% |
| An attempt's time: sending; waiting for a grant, the metadata, the network | 91%; 3%, 2%, 2% | 94%; 2%, 1%, 1% |
| Why the last racks were last | Their own bytes need 270 to 278 s at the cap; one was a slower machine | Their own bytes need 274 to 277 s |
| Reads from 2 s after each fault, p50 / p99, ms | 14.9 / **123** | 9.4 / **47** |
| p99 in the 10 s before the job | 70 | 44 |
| p99 through the four separate gateways, before / during | 35 / 50 | 43 / 27 |
| PUTs, p50 / p99, ms | 172 / 3,200 | 61 / 2,500 |
| Largest use of an uplink's cap in 1 s | 0.94 | 0.95 |
| Aborted attempts | 189 | 214 |

The time above the limit:

| Item, s | Run 1 | Run 2 |
|---|---|---|
| **Cap that is unused while stripes run** (the remainder) | 58 | 43 |
| 2.15 crossings a stripe, not 2 | 17 | 17 |
| Headers and acknowledgements | 5 | 8 |
| Selecting and grouping before the first transfer | 4 | 5 |
| The archiver's failover, until 90% of the earlier rate | 4 | 9 |
| After the last transfer | 4 | 0 |

Run 1's end is that of the command, which the lab uses if any block keeps a second file; the archiver's last delete was at 335 s.
The lab's end time ignores the files of dead nodes and the quarantined outputs of aborted attempts. Before that change run 1 was reported as 1.41 times the limit.
No other fault took the uplinks under 90% of their rate for a second. The rebuild of r3 began by itself two minutes after the loss, beside the job. In run 2, a drain after the job finished it in 24 s.

## The largest item

In run 1 the fast uplinks had 93% of their cap granted and carried 82%. The difference is the pacer's 2% slack, acknowledgements that a large MTU does not send,
flows that end early for the same reason, and **allowances**: each flow reserves one frame. A frame was sized for the lowest cap on the flow's own path, 9 KB between fast racks.
But most of the 550 stripes in flight involve a slow rack and take tens of seconds: once the slow racks were done, 170 gave the same rate. Their flows between fast racks run at a few per cent of that cap, and still reserve full frames.

| Option | Result |
|---|---|
| **Size a frame for the rate that the plan's slowest flow allows**, and at least two segments (3746a1c1) | Chosen. By itself, in the model: 325 to 321 s and 326 to 322 s on two seeds. |
| Size it by the flow's length | Not built. It would shrink the frames of small blocks on ample links, where the processors bind. |
| Less slack or control reserve | Not tried: both protect the cap. |

The steady use of the fast uplinks rose from 82% to 87%. One point of that is the headers of smaller frames, and run 2's machines were calmer, so the model's 1.3% is the
better estimate of the gain. `machines-full-size` took 1.44 times its bound with the change, and node CPU was 95 cores against 78 in an earlier run on other processors. A run without the change
on the same machines took 1.71, but two slow machines were still loading, so it shows nothing. The cost in CPU is therefore not known.

What stands between the job and its limit now is many small things: 8% of the cap is not granted at a given moment (1.5% is the control reserve), about as much is granted and not sent, and
the slow uplinks, whose inbound direction customers fill to about 60%, are half used.

## What else it found

- **Quarantined blocks (f29c1e06).** After run 1, 6,895 blocks were on the disks and unknown to the metadata, 2% of the batch. When the first append to a packed block lags, the gateway
  writes the bytes elsewhere and abandons the block. The metadata took that for a crashed write, and outside the root group no node can rule out a rollback, so the files waited for a whole quarantine.
  A gateway that reports a length of 0 has submitted nothing, so the delete is now certain. Run 2 had 106 such findings, and the nodes' logs name all of them as kept for the quarantine. The lab
  still reports those as `orphan`, because it cannot see the quarantine.
- **The wait for a dead rack.** In the rehearsal the command waited 30 s for spares on a rack that had been dead for a minute. It now waits 3 s if every absent node has been silent for 30 s.
- **Two racks down.** While r3 was not yet rebuilt and r20 was cut off, 7 and 23 of 1.6 million reads failed: their stripes had over four pieces in those two racks. No write failed.
- **Nothing was lost.** In both runs no read was wrong, no delete was early, and every data file and parity was verified on the disks. After run 2 `fsck --quick` found nothing.
- **57 of 356,854 final reads timed out** after run 2, at 15 s, and the lab reports them as `unreadable`. It read 360 GB in about a minute, far above the declared rates, and does not repeat a failed read
  on separate machines. The 54 blocks that the gateways' logs name were intact on the disks, 47 of them in two slow racks.
- **Restarts.** With 1 million files, all 2,400 nodes restarted together and `status` was ready after 19 s. With the voters and archivers too it took 65 s: 8,500 transactions queued at the root's writer,
  and the groups replaced their generations without the voters of one machine, which had 32% stolen. That was not traced further.
- **The ETA** was up to three times too long in the first two minutes, and `archive report` blames customers on the slow uplinks for 39% of the time. The fast uplinks were as full at the end, when the slow ones were idle,
  so those did not bind.

## What went wrong in the lab

- **Loading at the scaled rates.** On links of up to 160 Mbit/s a node clamps its window and segment size for customers. That held the load to 0.65 GB/s, and cost a third of the first cluster's time. The first guess was that only the slow
  racks' links mattered, but the fast uplinks are under that threshold too. The nodes now load with the real rates in their configuration, in 2 to 3 minutes, and then restart with the scaled ones.
  The same clamp is the likely cause of the PUTs' p99.
- **Clients.** The compiled sender knew neither deletes nor versions. Each machine now runs its share of the Python workload of a run on one machine, identifies foreign versions by their content, and the report checks the joined history.
  Its lag is 4 to 13 ms at p99. The compiled client only loads and reads back.
- **Hot replicas.** `stripe list` now marks them, and the checker verifies them and allows two for each block. The one orphan of the earlier run at full size was a pair of them: the object was the most popular one,
  read at 1.9 MB/s, and its two files were created 18 s after that job.
- **One slow machine decides the p99** if it has a gateway, since that serves 1.6% of the reads. In `machines-full-size` one had 61% stolen, and its own client lagged by 6 s: p99 was 1,058 ms, and 58 ms without it.
- The report of a night takes six minutes, and its files are 400 MB compressed.
