# Read path and hedging

## Problem

Read p99 must stay under 200 ms and within 1.2x of its value without archival, on links that differ tenfold.
After archival a block has one copy, so a stalled holder can be avoided only by reading ten other pieces,
which costs ten times the bytes. A hedge that is sent too eagerly floods the slow links that it was meant to
avoid.

## Design

**One cost for every source.** `ReadCostModel` predicts a read as the time for the slower of the node link
and the uplink to deliver the bytes that the gateway already awaits there, plus the new ones. A moving average
of measured over predicted time scales that, and decays back to 1 in about 5 s so that an avoided link is tried
again. A node that owes an answer costs at least as long as it has been silent, so a stall is noticed by the
next read, seconds before `meta` declares the node dead.

**Decoding is a source like any other.** Its cost is the *sum* over its ten reads. The maximum would be the
latency, but it makes decoding look better than a 5 Mbit/s uplink for every 64 KiB read (about 40 ms against
105 ms, by arithmetic), and moves ten times those bytes onto the links that archival needs. With the sum
(115 ms), it wins only when the slow link has a queue or its node is stalled.

**A hedge waits as long as it costs.** A request is late after twice its estimate plus 10 ms. The alternative is
then sent only once the read has waited as long as the alternative is expected to take, its queue included. So a
slow or congested link receives a hedge only from a read that has already lost that much time, and no hedge
budget is needed for the nodes' links ([the gateway's own link has one](bugs/saturated-gateway-link-fails-reads.md)). A failure, as opposed to lateness, starts the alternative at once.

**Locations are hints.** Block IDs are never reused and every chunk's CRC covers the ID and offset, so a stale
location can only fail. When its sources run out, a read looks the block up again. The stripe is looked up only
if the direct read costs more than 25 ms, which saves `meta` 15 record reads on nearly every archived GET.

Reads and writes use separate connections, and the read connections are opened before the first read.

## Measurements

The `lab-three-rack` cluster and read load (570 reads/s, four gateways) on an otherwise idle 8-core virtual
machine. Archival ran at a 2% share, to isolate the gateway. The two busiest nodes are paused from 10 s to 16 s,
and one fast uplink silently drops to a tenth from 20 s to 30 s. Cells are p99 / p99.9 in ms, for seeds 1 and 2.

| Read path | No fault | Two nodes paused | Uplink at a tenth |
|---|---|---|---|
| Cost model and hedging | 18 / 32, 22 / 37 | 21 / 45, 26 / 97 | 23 / 122, 30 / 98 |
| `hedging = false` | 20 / 94, 21 / 35 | 22 / 5,018, 25 / 5,019 | 22 / 125, 22 / 97 |
| `random_replica_choice = true` | p99 17,514, 19,987 | p99 30,001, 29,408 | p99 30,002, 30,002 |

- The cost model does nearly all of the work. With random choice, the popular blocks overload the slow uplinks
  that hold one of their replicas, and 350 and 368 reads ran into the client's 30 s timeout.
- Hedging buys only the far tail: the reads that are already on a node when it stalls wait 45 to 97 ms, not 5 s.
- Hedging does not help with the slowed uplink. That was a wrong guess: the moving average has steered reads
  away after a few samples, and p99 is no better than without hedges. It is 1.28x and 1.36x of the value without
  the fault, which misses the 1.2x goal.

In `lab-faults` at `--scale 0.4`, cut off after 90 s with every fault fired, none of 21,176 reads failed or was
wrong. Its p99 was 419 ms; at that scale 64 KiB take 131 ms on an idle slow uplink.

## Blocks that exist only in slow racks

In `lab-two-rack` they get about 3% of the reads, and their 64 KiB reads alone are 0.6%. So p99 lies on a steep slope
(p98 20 ms, p99.5 94 ms), and a few dozen reads more or less in a sample of 10,000 move it by half. A queue model of
the 20 uplinks, over 48 seeds, with archival as a constant 1 ms:

| Read path | p99 before: median, worst tenth, ms | Seeds within 1.2x during and after |
|---|---|---|
| Whole chunks from one copy | 22.2, 65 | 69% |
| Only the requested bytes | 19.7, 46 | 81% |
| Split between two racks if that saves 10 ms | 21.4, 35 | 81% |
| **Both** | **19.3, 27** | **88%** |
| Split if that saves 4 ms, so on fast racks too | 18.2, 35 | 60% |
| Gateways share their pending bytes | 19.0, 32 | 67% |

The last two shorten reads that have a choice of replica, which archived blocks lack.

**Only the requested bytes.** Rounding to 4 KiB chunks made an unaligned 16 KiB read a quarter longer. The node could
verify a cut chunk and checksum the rest, but then the gateway would no longer check what the disk returned. Instead
the node XORs the difference between the stored and the computed checksum into that of the trimmed chunk.

**A slowdown is at least 1.** Short reads pass a shaper within its burst, so samples of 0.3 hid a slow link, and all
gateways moved together to whichever rack had been luckiest. In the model the floor lowers p99 by 4%, with or without
a slow uplink. Weighting samples by size, or letting the average fall more slowly than it rises, added under 3% to that.

The three together, `lab-two-rack`, seed 12, one run each: p99 before / during / after went from 21.7 / 35.6 / 35.5 ms
to 18.1 / 23.5 / 24.2 ms, and the job from 1.35 to 1.28 times its bound, because flows on slow uplinks pause less. The
ratio still misses on that seed, by sampling: reads over 28 ms rose from 49 to 80 in 10,000 on the hot blocks, which
archival does not touch, and from 13 to 17 on the archived ones.

**A decode also asks the block's own copy.** Without samples the estimate of a slow link decays, and about every second
read went back to wait for it. With an uplink at a tenth during archival, 16 KiB reads of archived blocks over 28 ms fell
from 46 to 15 in 10,000 (one run each, on different machines).

## What went wrong

- The first lab runs showed a p99 of 0.9 to 1.8 s during archival, and a storm of hedges was the suspect. The
  link counters refuted that: customer bytes rose by at most a quarter. Three labs were sharing twelve cores.
- A read that had returned kept its decode memory until its abandoned request to the stalled node timed out, so
  a few such reads could block all decoding for 5 s. A read now frees its buffers when it returns.
- A lookup of only the stripe could take every turn of the refresh backoff and starve the lookup of the block,
  so a read would not have found a block whose stripe had been retired. Running out of sources now always looks
  up both.

## Not built

Splitting every read across its replicas would shorten it, but only until its block is archived, and it
multiplies the requests. Gateways do not share their pending bytes, so two of them can queue on one uplink at once.

## Split reads in use

If a block is only behind slow uplinks, a read that would take over 25 ms is split between two racks.
