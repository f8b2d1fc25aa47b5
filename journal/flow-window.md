# Keeping the grant on a real network

## Problem

On 2,400 nodes, uplinks carried 56% of their caps. A flow's window was one frame plus four *minimum* round trips, and connections are reused, so any lasting
delay cut its rate. It also forfeited every pause over 20 ms unless its frames had one or two segments.

The figures are wire rate over grant for one flow of `flow_benchmark`, between namespaces at an MTU of 1500. A tun device adds delay and loss once the
connection is open. The machine was shared and at times overloaded; ranges cover three to six transfers.

## The window

| Option | Verdict |
|---|---|
| Count the round trip as at least 0.5 ms | Covers 2 ms and nothing else. |
| Always the whole allowance | After each pause for a read, all flows would put up to 17 ms of their rate into the queue at once. Not built. |
| Follow the smoothed round trip | Grows with the queues that it should avoid, and misses late timers. Not built. |
| **Extend it by four times the bytes that it has cost, decaying in 2 s** | Chosen. It needs no model of the cause. The extension is not used while the sender knows of reads. |

| 3 Gb/s | Before | Extended window |
|---|---|---|
| Round trip rises to 2 ms | 0.30 | 0.95-0.97; 0.80-0.90 on an overloaded machine |
| And up to 4 ms of jitter | 0.14 | 0.88-0.95; 0.80-0.91 |

## Pauses

Both processes are stopped at random for 17% of the time. 100 Mb/s, 2 ms, 16 MiB:

| Mean pause | Before | Extended window | And the overdraft for all frame sizes |
|---|---|---|---|
| 10 ms | 0.42-0.52 | 0.89-0.94 | 0.97-0.98 |
| 30 ms | 0.42-0.63 | 0.79-0.90 | 0.90-0.97 |
| 80 ms | 0.41-0.66 | 0.68-0.92 | 0.71-0.99 |

Longer pauses are lost for good: a flow that made up for them would exceed its rate in the window that follows. Only a pacer that several flows share could use that time.

**Wrong guess.** The first column looks like the 56%. But on calmer machines the old code reached 80 to 83% of the caps, and with these changes
82 to 88%, with 92 and 94% granted. So they explain only a part.

## Loss

Reno reaches `1.22 x MSS / (RTT x sqrt(loss))`, which is 0.22 Gb/s at 2 ms and 0.1%. BBR ignores such loss, but its own window follows the minimum round trip.

| | Reno | BBR | Reno, then BBR |
|---|---|---|---|
| 3 Gb/s, no loss, round trip rises to 2 ms | 0.80-0.90 | 0.32-0.34 | 0.94-0.99 (a later run) |
| 1 Gb/s, 0.1% loss, 0.2 ms | 0.55-0.72 | 0.83-0.86 | 0.72-0.81 |
| 1 Gb/s, 0.1% loss, 2 ms | 0.20-0.22 | 0.64-0.73 | 0.80-0.89 |
| 0.3 Gb/s, 0.1% loss, 2 ms | 0.62-0.69 | 0.91-0.93 | 0.96-0.98 |

The last column's transfers were twice as long, and had the overdraft and a faster cipher. With loss the tun device handles single packets on one thread, which
may itself limit the rows at 1 Gb/s. 3 Gb/s with loss was not measured.

A flow changes to BBR after three losses if its kernel holds 16 unsent segments. Needless probes, 2,500 a second on 2,400 nodes, do not count. Several
connections for each flow would work without BBR, at the price of a handshake and an allowance for each; that was not built.

On six idle machines, 1 Gb/s with 0.1% loss at 2 ms gave 0.87 to 0.97 (18 transfers, median 0.92), and 3 Gb/s with up to 4 ms of jitter 0.97 to 0.99. [Rarer polls](busy-machines.md) changed neither.
