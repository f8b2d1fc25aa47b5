# A node's threads

## Customer traffic

One thread encrypted and sent all responses. A node now has one event loop for each 10 Gb/s of its link, up to half of its cores, and gives each new connection to the
loop with the fewest. A loop without connections never wakes. Reads run on their connection's loop. Every other method moves to the first loop, in order, so appends need no locks; they wait for a
sync anyway.

Reads of 1 MiB from one node's tmpfs over loopback at an MTU of 1500, with three in flight on each connection. An idle virtual machine, three alternated runs, in Gb/s:

| | One connection | Six connections |
|---|---|---|
| 0.2.1 | 7.1, 8.0, 8.6 | 7.5, 7.9, 8.8 |
| [Vector AES](tls-records.md), [pooled buffers](buffers.md) and three loops | 9.1, 10.7, 12.7 | **27.0, 30.2, 31.4** |

One connection shows the gain without the further loops, and is the source of the 10 Gb/s. Moving only the TLS work to other threads would have added two wakeups to every small read. Moving a live connection
when its loop gets busy would balance better, but its calls in progress hold the old loop's timers and permits.

## Tasks

A hop that decrypts, folds four rows and encrypts moves 1.3 to 2.0 GB per CPU second on a busy machine, against 0.6 to 1.0 in 0.2.1. On six idle machines a chain of four flows
reached 0.97 to 1.00 of a 7.5 Gb/s grant, at an MTU of 1500; on a machine with twice as many runnable threads as cores, 0.30 to 0.53. Archival and urgent repair together need more than one thread.

| Option | Verdict |
|---|---|
| One loop for each class | Urgent repair alone may take 12.5 Gb/s. Not built. |
| Spread all tasks by their ID | Splits the connection cache and the wakeups of every node, although most use a tenth of a core. Not built. |
| Separate threads to receive and to send | Moves every byte between caches, and one flow does not need it. Not built. |
| **Whole tasks move to further loops, one for each 1 GB/s sent and received** | Chosen. The first loop keeps the requests and handshakes, and hands over a connection after its header. |

The first loop posts a request to the task's loop before it suspends, so rates apply in order, and it answers a cancellation only after that loop has reset the sockets. Tests cover the
hand-over; the rate of a node with several loops was not measured. A burst's first tasks all start on the first loop.

The peak memory of a hop under ten chains is 48, 51 and 55 MiB with blocks of 4, 64 and 512 MiB. Under 100 chains it is 172 and 183 MiB with 4 and 32 MiB.

Before a flow's records came from the buffer pool the hop moved 1.1 to 1.5 GB, and page faults were a seventh of its profile.

## Small calls

On a node, a GET of 4 KiB has a flat profile: no function has over 5%, and the disk thread with its two wakeups is about 45%.

- **The disk queue abandons a hung job itself.** Each read used to spawn a coroutine and poll a timer for that. Together with the new TLS records, a node's CPU for such a GET fell by 11% and for a PUT by 29%, in one
  pair of runs on a busy machine.
- **Waits without timers, and handlers that start inside the read loop** (3ef456c) gained nothing: 3.5 to 3.7 µs a call against 3.4 to 3.9. They were removed.
- **Reading cached pages on the event loop** would save those 45% on a hit. It was not built. `RWF_NOWAIT` fails on tmpfs, and `open` and `close` can still wait for a hung disk, which would stop the node's other disks.

## Name lookups

Each connection asked the resolver, on one thread for each event loop and outside the connect timeout. A process now has one cache with up to 32 lookups at a time. Only a name's first lookup
delays a connection. It is repeated in the background at an age of 60 s, or after a failed connect, and a lookup that fails keeps the old addresses. A stale address is harmless, since the peer's certificate must have the expected name.

## The priorities in use

Threads that serve reads ask for a short time slice, so from Linux 6.12 on they preempt other work. Archival and repair run at
[`task_priority`](../docs/configuration.md#node), on one event loop for each 1 GB/s sent and received. Their packets carry DSCP CS1; reads are least affected where switches serve it last.
