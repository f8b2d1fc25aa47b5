# The executor

## Problem

One piece of code must run every plan (parallel chains, row subsets, byte ranges, feeds, moves, repairs)
in memory that does not depend on the block size, without deadlock, and near the speed of TLS.

## One kind of step

A node could have a routine for each role: hop, feeder, parity receiver, mover. Instead a plan compiles to
one kind of step: sum some inputs into one to four rows and send the rows to some outputs. An input is a
local copy or a flow, with coefficients or without; an output is a file or a flow. A feeder is a step
with one input and no coefficients. The node therefore knows nothing of RS(10,4), and repair needed no
node code.

Parity is checksummed from its file after the last range has arrived. That costs one more pass over
cached pages, and lets several chains deliver unaligned ranges of one parity in any order.

## Deadlock

| Option | Verdict |
|---|---|
| Multiplex all flows between two nodes on one connection | Needs credit messages per flow, which count against the cap, or one blocked chain blocks the others. |
| **One connection per flow** | TCP's window is the flow control, and the flows of a plan form no cycle. Chosen. |
| Wait for memory when a task arrives | Two nodes can each hold a part of the other's chain. |
| **Shrink buffers at half the budget, refuse at the limit** | Chosen. |

Two traps came with the choice. `TCP_USER_TIMEOUT` also ends a healthy connection whose peer's window
stays closed, so the sender never writes beyond the peer's window. And a connection whose bytes are all
acknowledged may still be unread, by a task that is blocked, so it is reused only after the receiver has
sent one byte to say that it has read everything. Each has a test.

## Two granularities

A small unit fills a chain quickly; a large one needs fewer switches to the disk threads. A step uses
both: it folds local copies in segments of 512 KiB, and exchanges flows in columns of 4 KiB. The segment
was first 128 KiB per row, and a one-row flow then reached only 0.64-0.68 of a 3 Gb/s grant. With 512 KiB
shared by the rows it reaches 0.94-0.99.

## Measured

On a busy machine, with `flow_benchmark`:

| Measure | Result |
|---|---|
| A four-row hop over a bare TLS relay on the same core, 64 MiB blocks | 0.79, 0.87, 1.02 by time; 0.81, 0.84, 0.90 by CPU |
| Peak memory of a hop with 100 four-row chains of 16 MiB at once | 86 MiB |

The relay is given read-ahead and 256 KiB writes, so that it is not a weak baseline.

## CPU at lab rates

At lab rates the cost is per event, not per byte. A write of two segments costs about 100 us in a VM:
half is the kernel carrying the packet and its acknowledgement through the bridges, and most of the rest
is waking up with cold caches.

| Change | Its own gain |
|---|---|
| The receiver wakes once per TLS record (`SO_RCVLOWAT`), not once per frame | Receiver wakeups 2,260 to 550 and CPU 155 to 115 ms, for six 1 MiB flows at 15 Mbit/s |
| Connections are reused | Node CPU over a 4 GiB lab run 262 to 248 s on the same VM. A profile had put handshakes near a quarter of the CPU, but that was an overloaded run, and in a short job most cross-rack pairs meet once. |
| One malloc arena, to cut 22-33 MB of heap per node | Reverted unmeasured when tasks got a lower priority: a preempted task thread could hold the lock that a read needs. |

Not tried: kernel pacing, which would save the sender's wakeups, but pays after sending and does not count
headers.
