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
