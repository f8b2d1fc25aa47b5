# Customer writes on slow links

Figures are single runs of `lab-faults --seed 20 --scale 0.4 --set data.cold_size=4GiB` on eight cores.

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
