# Customer writes on slow links

The current design is in [the last section](#a-clamped-window-in-a-large-buffer). Figures in the first three are single runs of
`lab-faults --seed 20 --scale 0.4 --set data.cold_size=4GiB` on eight cores.

## Problem

Read p99 was 120 to 700 ms in every 4 s window, also minutes after the last fault, and the slow uplinks
carried 36-43% of their archival cap although customers used only a quarter of them.

The opposite direction explained both. PUTs kept the slow downlinks busy 35-60% of the time, and each one
filled the switch queue: 256 KiB, which is 0.5 s at 4 Mbit/s. Behind it waited

- the request of every read from that rack, and the acknowledgements of its response;
- the acknowledgements of outgoing archival flows, which keep one frame in flight and so stop.

A flow then runs only while both directions are free, and (1 - 0.45) x (1 - 0.25) is the 41% observed.

## Options

| Option | Verdict |
|---|---|
| A flow window that ignores delay on the return path | Needs one-way delays, and the cap's proof counts unacknowledged bytes. Does nothing for reads |
| `SO_MAX_PACING_RATE` on the gateway's write sockets | Two writes into one rack still fill the queue, and a link that is faster than declared is throttled |
| `SO_SNDBUF` on those sockets | One segmentation-offload buffer may exceed it by 64 KiB, which is 130 ms here |
| **`SO_RCVBUF` on the node's customer port: 10 ms of its declared link** | Chosen |

Only the last was built. The node knows its own links, and a window follows the real rate: it limits
throughput only when the round trip is over 10 ms.

## Result

| | Job | Read p99 | Slowest read | PUT median, p99 | Slow uplinks while they have work |
|---|---|---|---|---|---|
| Without | 226 s | 324 ms | 1,314 ms | 0.59 s, 7.6 s | 10-21% of the link |
| With | 170 s | 150 ms | 951 ms | 0.58 s, 7.3 s | 15-23% of the link |

The cap is 30% of the link, and 64 KiB take 131 ms on it when it is idle. On seed 11 with the scenario's
own batch, p99 fell from 304 to 164 ms and the job took 211 s against 201 s.

Links above 160 Mbit/s keep the kernel's automatic buffer, because Linux caps `SO_RCVBUF` at 208 KiB by
default. Their queues are short in time: the same 256 KiB are 2 ms at 1 Gb/s.

## A shorter window

In lab-real-night the scheduler granted 0.925 of the fast uplinks' caps, and they carried 0.82. While uploads filled a rack's downlink, archival
fell to 0.49 in both directions. The kernel doubles `SO_RCVBUF`, and two replicas enter one rack, so 10 ms allowed a queue of several times that.

Single `--quick` runs, two at a time, seeds 9104 (lab-real-night) and 9102 (lab-faults). The cells are the job's time and read p99.

| Variant | lab-real-night | lab-faults |
|---|---|---|
| 10 ms | 124.0 s, 49 ms | 104.8 s, 47 ms |
| And catch-up for two-segment frames, as in all later rows | 122.0 s, 48 ms | 110.0 s, 409 ms |
| Two transfers a link in place of three | 123.2 s, 46 ms | 105.7 s, 48 ms |
| A catch-up of 250 ms | 121.8 s, 50 ms | |
| A third of the threshold for rate changes | 120.1 s, 47 ms | |
| Larger parts of disks with slack (0521f5f) | 126.5 s, 48 ms | |
| 3 ms | 120.3 s, 34 ms | 102.0 s, 34 ms |
| 3 ms, and early regrouping of blocks that would outlast the batch | 115.6 s, 35 ms | 99.9 s, 32 ms |

The tails differ by 5 s between runs, so the steady use is the better measure: 3 ms raised it from 0.82 to 0.88, and no other row by more than about 0.01.
Early regrouping gained nothing on 20 seeds of the model, and was not kept. a689e0e has these variants.

With 3 ms (78715db) three fresh seeds took 119.5, 119.0 and 118.4 s on lab-real-night, and 100.2, 98.8 and 99.8 s on lab-faults.

**3 ms alone was wrong.** The audit found that small buffers stall appends on a link that is much faster than declared. Loading 400 MiB over unshaped links
declared at 20 Mbit/s, six clusters on eight cores, two seeds:

| Buffer | TCP window probes | Blocks that the gateway abandoned |
|---|---|---|
| 7.5 KB, which is 3 ms | 5,200 and 2,291 | 503 and 119 |
| 16 KiB | 335 and 266 | 16 and 10 |
| **24 KiB, about the earlier 10 ms** | 78 and 72 | 3 and 0 |

With idle cores none of them probed. A buffer now shrinks from 10 ms towards 3 ms only as far as 24 KiB. That gives back the gain on slow uplinks.
Links under 20 Mbit/s have smaller buffers, as before, and probably the same stalls; `TCP_WINDOW_CLAMP` with a large buffer was not tried.

With that floor (9d7c9e0, seeds 9201 to 9203) lab-real-night took 118.2, 116.1 and 123.0 s, and lab-faults 115.5, 105.7 and 118.3 s. A short window that
does not stall is therefore worth about 13 s on lab-faults.

## A clamped window in a large buffer

### The stall

The reproduction is the one above: the lab loads 400 MiB into `audit-failover` over unshaped links, with six clusters on eight cores. Each pair of rows
ran together, on three seeds, on Linux 7.3.

| Declared Mbit/s | Limit | Abandoned blocks | Zero windows advertised | Window probes |
|---|---|---|---|---|
| 20 | `SO_RCVBUF` of 3 ms | 334, 489, 223 | 5,880-7,104 | 2,995-4,500 |
| 20 | Clamp | 0, 0, 0 | 107-176 | 45-117 |
| 4 | `SO_RCVBUF` with the floor (c9ed078) | 604, 700, 550 | 12,145-13,826 | 5,635-7,318 |
| 4 | Clamp | 0, 0, 0 | 117-161 | 65-86 |
| 10 | `SO_RCVBUF` with the floor | 0, 7, 1 | 1,855-2,122 | 127-154 |
| 10 | Clamp | 0, 0, 0 | 117-188 | 34-59 |
| 20 | `SO_RCVBUF` with the floor | 0, 1, 0 | 466-628 | 24-43 |
| 20 | Clamp | 0, 0, 0 | 144-219 | 47-82 |
| 50 | `SO_RCVBUF` with the floor | 0, 2, 0 | 476-639 | 8-32 |
| 50 | Clamp | 0, 0, 0 | 107-124 | 8-17 |
| 200 | None | 0, 0, 0 | 209-251 | 9-28 |
| 150 | Clamp | 0, 0, 0 | 99-191 | 9-60 |

Links under 20 Mbit/s did stall. The guess that the kernel drops segments was wrong: `TCPRcvQDrop`, `TCPZeroWindowDrop`, `TCPBacklogDrop`, `PruneCalled`
and `TCPTimeouts` were 0 in every run. A small buffer advertises a zero window often, and the sender then often waits for its probe timer. Why the window
update does not release it earlier was not traced. Some probes remain with the clamp, and without any limit.

### Options

One loopback connection (MTU 65,536) for one second, with a limit of 7,500 bytes. The windows are those that the sender saw.

| Option | MB/s | Median and largest window | Verdict |
|---|---|---|---|
| Small `SO_RCVBUF` | 137 | 7,500, 7,500 | Stalls under CPU shortage |
| `TCP_WINDOW_CLAMP` on the listener | 999 | 65,535, 65,535 | The kernel raised the clamp to 2.4 MB |
| The same, with `TCP_MAXSEG` and a fixed buffer of 200 KB | 963 | 65,535, 65,535 | Raised to 309 KB, even without autotuning |
| The clamp, set again after each read | 0.2 | 7,500, 65,535 | Stalls unless the segment size is limited |
| The same, with `TCP_MAXSEG` | 179 | 7,240, 57,920 | The window sometimes opens between two reads |
| **The same, with a fixed buffer of 200 KB** | 188 | 7,240, 7,240 | Chosen |

The likely cause of the third row is that Linux derives the clamp from the buffer again when the segments' ratio of payload to memory changes. The node
sets the clamp before each wait for input, which is one system call, on slow links only. The floor of 24 KiB and the 10 ms bound are gone.
A limit at the sender was not built, for the reasons in the first table.

### Result

`--quick` runs on ten cores each, both versions at the same time, on a machine that other work shared. Each cell is c9ed078, then the clamp. Seeds 9611 to
9613 were first used after the code was final. No run had a violation or a failed request.

| Scenario and seed | Job, s | Read p99, ms | PUT median, ms | PUT p99, s |
|---|---|---|---|---|
| lab-faults 9201 | 122.8, 103.4 | 50, 47 | 283, 322 | 4.1, 8.4 |
| lab-faults 9611 | 114.7, 99.6 | 62, 51 | 302, 330 | 4.5, 5.3 |
| lab-faults 9612 | 116.6, 110.6 | 403, 52 | 304, 327 | 3.8, 4.4 |
| lab-faults 9613 | 112.5, 101.5 | 76, 57 | 302, 332 | 3.7, 4.4 |
| lab-real-night 9203 | 123.4, 119.9 | 69, 62 | 56, 53 | 1.8, 1.6 |
| lab-real-night 9611 | 122.3, 117.0 | 64, 63 | 51, 49 | 2.0, 1.4 |
| lab-real-night 9612 | 121.2, 118.2 | 60, 61 | 51, 51 | 1.7, 1.4 |
| lab-real-night 9613 | 131.5, 119.1 | 60, 55 | 50, 50 | 2.2, 2.3 |

The cost is in the large PUTs of lab-faults: during the job their median rose by 8-14%, and their p99 by 16-19% on three seeds and twofold on one.
The read p99 of 34 ms that the 3 ms buffer once gave was not reached; that version was not run again under this load.

`make figures` on ac65e45, two runs at a time on an otherwise idle machine: lab-real-night 115.6, 117.6, 114.3 s; lab-faults 100.0, 104.1, 109.1 s.
An earlier start on 2e38cd1, seed 64763, shared the machine with an audit and took 149.9 and 210.9 s, the latter with a read p99 of 188 ms before the job
and 2.3 s during it. That sweep was stopped. The other headline scenarios were not measured again.
