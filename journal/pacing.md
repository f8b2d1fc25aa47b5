# Pacing

## Problem

Archival bytes on every link must stay under the cap in every 1 s window, counted on the wire as they
leave the link. Reads on FIFO links should not notice. And the job's time is inversely proportional to
the share of the cap that carries payload, so every reserve is a cost. Earlier probes had shown that a
token bucket with 64 KiB writes, and `SO_MAX_PACING_RATE`, each break the cap on a slow link (1.78 and
2.47) and double or triple read p99.

## The bound

A byte that crosses a link in a window was either earned in that window, or was paid for and not yet
acknowledged when the window began. So one limit covers both bursts and queues: a flow's balance plus its
unacknowledged bytes never exceeds an *allowance*. The balance starts empty, so handing a rate from one
flow to the next adds nothing.

| Option | Verdict |
|---|---|
| Separate limits for burst and window | Two reserves per flow instead of one. |
| Return each byte's credit 1 s after its acknowledgement | No reserve at all for a long flow, but it does not compose across handovers and rate changes. Not built. |
| Acknowledgements from the application | More reverse bytes, and a slow consumer would look like a queue. |
| **One allowance, with the kernel's counters from `TCP_INFO`** | Chosen. The same counters charge retransmissions and the peer's acknowledgements. |

The allowance is one frame plus 20 ms of the rate. It was first two frames, and the handshake was guessed
at 1,600 reverse bytes. In the model the two reserves cost 13% of every uplink with dictated stripes. The
second frame was only needed because the pacer looked for the acknowledgement too late, and the handshake
measured 1,000 bytes.

The pacer cuts the TLS ciphertext, not the plaintext, into frames. A record per two-segment frame would
cost 0.76% where a 16 KiB record costs 0.13%, and the handshake would go unpaced.

## Frames

A write is paid for in advance, so its size is a delay at each hop. In-rack frames of 71 KB at a typical
grant of 2.7 MB/s would hold an uplink's grant idle for 26 ms per hop (computed, not measured). Writes now
start at one TLS record and grow.

One-segment frames need an acknowledgement each, and the receiving process must wake up to send it.
Forced on `lab-three-rack --scale 0.4`, they gave p99 ratios of 1.18 and 1.23, but the job took 1.79 and
1.92 times the bound against 1.47-1.51, with a fifth more node CPU or worse. They remain for caps under
500 KB/s.

Two-segment frames had a cost that was not in the plan. With more than one packet in flight, Linux sends a
tail loss probe after twice the round trip plus 2 ms, which is less than one 64 KiB read takes on a lab
uplink. So 1.7-1.9% of all bytes were retransmitted, into the very queue that delayed them. The probe
cannot be turned off per socket, but it prefers new data. The sender now leaves one byte corked in the
socket, and the probe carries that: retransmissions are 0.00%. It did not measurably change p99.

## Read p99

A queue model (Poisson reads at 16% of a 50 Mbit/s link, 30% share, one frame in flight per flow) gave the
p99 during archival over the p99 before:

| Flows on the link | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Two-segment frames | 1.06 | 1.10 | 1.13 | 1.16 | 1.18 |

In that model, with four flows, limiting the catch-up rate changed nothing, and a slack of 10 or 40 ms
instead of 20 changed p99 by at most 0.01. Pausing for as long as the last frame had queued gained
0.02-0.05 and cost 1-3% of the throughput. None was built.

The lab showed two things that the model lacks.

**CPU.** On an 8-core VM at full rate, p99 went from 17.5 ms to 383 ms. The links were not the cause: a
node served reads on the loop that also ran flows, and that loop waited for a core behind 99 others.
Archival now has its own loop and threads. `lab-three-rack`, 4 GiB, 8-core VMs of unequal speed, two runs
each, p99 before 18-19 ms:

| `task_priority` | p99 during, ms | Time / bound |
|---|---|---|
| One shared loop (5 GiB, one run) | 383 | 1.42 |
| `normal` | 41, 74 | 1.44, 1.49 |
| `low` (default) | 33, 31 | 1.61, 1.54 |
| `idle` | 27, 24 | 1.70, 1.46 |

`idle` is best for reads, but under it any load that fills the cores starves repair.

**Interleaving.** At `--scale 0.4` the cores are not full. The ratio was 1.36, 1.34 and 1.18 on FIFO
links and 1.06 with priority queues, so the rest is queueing. The median 64 KiB read is 4 ms slower, where
the model expects almost nothing. The model queues a response at once, while Reno restarts slowly after an
idle period and lets archival frames in between. Reno had been forced on every socket, on the guess that BBR
would spread a response out. The opposite holds for connections that are mostly idle. At `--scale 0.5`:

| Customer connections | Median 64 KiB read, added by archival | p99 ratio |
|---|---|---|
| Reno (one run, on the fastest VM) | 3.3 ms | 1.32 |
| BBR (two runs) | 0.6, 2.1 ms | 1.24, 1.17 |

Customer sockets now keep the system's default, and only flows force Reno. With that, single runs gave 1.17
on `lab-three-rack` and on `lab-fixed-stripes` at `--scale 0.5`, and 1.28 (16.2 to 20.7 ms) on
`lab-three-rack` at full rate with 5 GiB, which misses the goal of 1.2. `lab-two-rack` misses it by more:
21.6 ms before, 34.5 during and 31.0 after. Since most of that stays after the job, it is probably blocks
that can now be read only from slow racks, not pacing.

One frame in flight yields only to a queue that lasts longer than the flow's frame interval: with eight flows on
the link that interval is 33 ms, and the read takes 25. The next section removes that limit.

## Read notices

A copy of the lab's recorder kept every packet, and the gateway logged each request to a node. The slowest 1.5% of
the reads in `lab-three-rack` are 64 KiB reads behind another read, before archival as well as during it. Archival
added 4.5 ms to their transfer (p95 of the 64 KiB reads, 14.3 to 18.8 ms): 7 KB of frames ahead of the response, 6 KB
between its packets, and an emptier shaper bucket. It added 2.5 ms outside the links when the cores were 60% busy.

A sender that only measures delay learns of a read by queueing a frame behind it, which is already the damage. A model
of one 50 Mbit/s uplink with the lab's shaper (p99 17.4 ms without archival, as in the lab) gave these ratios:

| Flows on the link | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| One frame in flight per flow | 1.09 | 1.11 | 1.13 | 1.14 |
| One-segment frames | 1.05 | 1.08 | 1.11 | 1.13 |
| Catch-up at no more than twice the rate | 1.09 | 1.11 | 1.13 | 1.14 |
| A pause as long as the last frame queued | 1.08 | 1.10 | 1.12 | 1.14 |
| One frame in flight per node, four nodes | 1.09 | 1.11 | 1.10 | 1.10 |
| Senders are told of 64 KiB reads | 1.03 | 1.04 | 1.06 | 1.06 |
| **Senders are told of every read** | **1.02** | **1.03** | **1.03** | **1.04** |

So fewer flows and a shared pacer per node, the two expected levers, are weak. Every sender on an uplink is in the
rack of the node that serves the read, so that node tells them.

- **A pause is free by construction.** A flow holds a frame only while its balance still grows, then sends regardless.
  So notices need no fairness rule, cannot starve archival, and leave the bound above untouched.
- **UDP that nobody waits for.** An RPC per notice costs about three wake-ups per peer, estimated at a third more than
  all of archival's, and wake-ups are the other cause of the tail. The sender drains the socket just before a write,
  and the kernel's timestamps say how old each notice is.
- **The first version** checked only the source address, used the customer port and went to every peer. It broke
  two rules: internal traffic is authenticated, and what archival causes counts against its cap. Now an HMAC key
  comes with the lease, a sequence number rejects replays, and only subscribers get notices. A receiver that
  restarts under the same key would accept each old datagram once more.
- **Their budget** was first 0.5% of the uplink's rate, which a node knows from its configuration. At a share of 0.3%
  the notices alone then used 0.93 of a node link's cap. The budget now follows the caps and comes with the lease.

Half of `lab-three-rack` (ten racks at full link rates, 2 GiB, seed 11) on one 8-core VM, one run each. The VM's speed
varied threefold with its host's load, so the transfer column is the comparable one.

| Version | Node CPU, s | Archival ahead of and inside a slow read | 64 KiB transfer p95, before / during | p99 ratio | Time / bound |
|---|---|---|---|---|---|
| No notices | 190 | 13.3 KB | 14.3 / 18.8 ms | 1.40 | 1.23 |
| Notices | 167 | 1.4 KB | 14.3 / 16.6 ms | 1.29 | 1.24 |
| And a 300 us time slice on the read path | 176 | 1.1 KB | 14.0 / 14.6 ms | 1.24 | 1.25 |
| The same, authenticated, on a quiet host | 57 | 1.3 KB | 13.9 / 14.2 ms | **1.05** | 1.20 |

The time slice's own gain is within the noise of these runs: p99 of a node's service time went from 3.9 to 3.3 ms, and
the metadata lookup did not change.

**A trap in the measurement.** On a busy host the lab's client stalls for 10 to 60 ms about once a second, nearly only
during the job, while packets keep flowing. Without the reads around those stalls, one run's 28.9 ms was 22.5 ms.
`client_lag_p99_ms` above 3 marks such a run. A profile of the client's core shows almost no samples during the long
stalls, so the host is not running that virtual CPU, and the kernel's `kdamond` during the short ones.

**What remains.** With notices, the transfer of a 64 KiB read takes as long during archival as before it (p95 11.9 and
11.9 ms in `lab-fixed-stripes`). The rest is CPU that the lab's 110 processes share: a read wakes about a dozen threads,
and on full cores each waits. In `lab-node-bound` p99 is under 5 ms, so 1.2x allows 0.9 ms. The median read alone is
0.26 ms slower on the busier cores, a frame that is already in the shaper adds up to 0.6 ms (1.8 ms within a rack), and
lookups add 1.4 ms at their own p99. Letting lookups skip log entries that change no object was not built: only 3% of
them wait for a commit, typically for 0.4 ms.

Notices are UDP datagrams of 20 bytes on the archival port, for which each node link reserves 2% of the uplink's cap. A node reads its rack's members
from the configuration at its start, and exchanges none if its link is slower than the uplink. A lost notice costs only latency.

## Use of the grant

Wire bytes over the integral of the granted rate:

| Where | Result |
|---|---|
| One flow on loopback at MTU 1500, 5 to 100 Mbit/s | 0.98-1.00 |
| The same at 3 Gb/s, 256 MiB | 0.94-1.00 |
| Cross-rack flows in the lab, cores not full | 0.97-0.99; about 1% each for the handshake and for filling the chain |
| The same with the cores full | 0.79-0.94 |
| 300 Mbit/s through a relay that adds 2 ms of round trip, with or without 4 ms of jitter | 0.97-0.99 |
| 64 MiB at 3 Gb/s through that relay, quiet cores | 0.98; 0.90-0.92 with a new connection's handshake and slow start |
| The same without the delay | 0.99; 0.93-0.96 on a new connection |

On loaded cores the relay's round trip averaged 4.5 ms against a minimum of 2.1, which filled a window of two minimal
round trips; the rate was 0.62-0.94. The window is now four (0.59-0.96, too noisy to show a gain; a unit test shows it).
Frames of at most 60 segments would free 1% of a 10 Gb/s uplink's cap, but a flow then reached only 0.79-0.98 of
3 Gb/s without the delay, because it has one frame in flight and polls for the acknowledgement.

CPU per stripe has no single cause left in the node. With 170 nodes, `send` and the virtual network under it take a
quarter of the product's time, and no other system call more than 7%.

## A link slower than declared

There is no separate controller. A flow sends one frame per round trip, so it slows down by itself and
adds at most one frame to the queue. A controller that halves the rate on a standing queue was considered
and not built: it would save a read those few frames, on a link where the read is already ten times
slower, and it would take a stalled receiver for congestion.

With an uplink of `lab-three-rack` at a tenth, archival does fill what reads leave of it. But p99 is no better after the
job (18.0 ms) than during it (17.6, against 12.6 before; seed 11, one run), so backing off would slow the job and still
miss the goal. The cause is that 1.25% of the reads then have their only copy behind that link, and decoding 64 KiB
takes 40 ms on the uplink of a rack with four of the pieces.

## Assumptions about TCP

Checked against `tcp(7)` and `socket(7)` of man-pages 6.03, and excerpts of `tcp_timer.c` and `tcp_input.c`.

| Assumption | Result |
|---|---|
| `TCP_USER_TIMEOUT` ends retransmissions that long after the last write | **Wrong.** It counts from the first retransmission. The option is now 2.5 s under a bound of 3 s. |
| `IP_TOS` marks every flow | **Wrong** for IPv6, which needs `IPV6_TCLASS`. Now set. |
| It also ends a connection whose data waits behind a closed window; accepted sockets inherit it | Holds. |
| `TCP_QUICKACK` must be set again and again | Holds. |
| Two segments below `SO_RCVLOWAT` are acknowledged without waking the receiver | Holds. |
| `TCP_CORK` holds a partial segment, also with `TCP_NODELAY` | For at most 200 ms. The pacer charges the packet that a slower flow then sends. |
| The sockets of a killed node may keep sending | Holds: they linger after `exit`, until the user timeout. |

`SO_MAX_PACING_RATE` is not used.

## The sender's rules

| Rule | Effect |
|---|---|
| It pays for each write in advance, and afterwards for retransmissions and acknowledgements. | No initial burst. Both directions are bounded. |
| Its balance plus its unacknowledged bytes stay under one frame plus 20 ms of its rate. | The scheduler reserves this allowance beside the rate. |
| After a pause it may overdraw by 100 ms of its rate, as far as the last 1 s window allows. | It makes up for reads and waits for a CPU. The grant lasts until the overdraft is repaid. |
| It keeps one frame plus four bandwidth-delay products in flight, and up to the allowance if that costs throughput. | It stops for a short queue, and keeps its rate up to a round trip of about 15 ms. |
| A repair flow that has lost half of a second to a standing queue sends at half its rate. So does an archival flow once uploads take half of a link on its path. | Neither starves. |
| It starts with Reno, and changes to BBR, where allowed, if losses hold it back. | 0.1% loss costs about a tenth of 1 Gbit/s. |

A **frame** is 2 ms of the lowest cap on the path, or 6 ms inside a rack: 1 to 180 segments.

## Yielding, and the window of customer writes

A flow that can no longer wait for read responses keeps to its smaller window.

On a link of up to 160 Mbit/s, a node clamps each customer connection's receive window to 3 ms of the declared rate, and at least 6 KiB, so
that a write cannot fill the switch queue. One upload then fills the link only if its round trip is shorter. Segments are at most a quarter of
that window. Keep `net.core.rmem_max` at 200 KiB or more, as it is by default.
