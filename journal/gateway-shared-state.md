# One view and one connection pool in a gateway

## Problem

Each thread of a gateway polled the node table, kept its own list of failed nodes and connected to every node at its start.
With 300 gateways of eight threads and 2,400 nodes, that is 2,400 pollers and 5.8 million connections before the first request.

## Design

`SharedResources` holds what a process has once. The main loop runs the watcher, the replica chooser and the packer, and posts each
immutable `ClusterState` to the workers, so a worker reads it without a lock and it cannot change between two suspensions.

A connection belongs to one worker's loop, and another worker's read runs there and comes back. These options were reasoned, not built:

| Option | Against |
|---|---|
| Lazy connections for each thread | A busy gateway still ends with threads x nodes, and each thread pays each handshake in a read |
| Threads that only do node I/O | Two more thread switches for every read, also in a small cluster |
| One socket used by all threads under a lock | The TLS and framing state would have to be thread-safe |
| **A node belongs to one worker** | Two thread switches for 7 of 8 reads in a large cluster |

A cluster of under 128 nodes gets several connections to each, up to one for each worker. One thread then does not limit a node, and
with 16 nodes no short read changes threads.

**A pool that is only lazy would put handshakes into the read tail.** At 150 reads a second, a gateway needs over a minute until 99%
of its reads find their node connected. Preferring a connected replica hides that only until the block is archived and has one copy,
which is the worst moment. So the first request starts connecting to the other nodes in the background, 320 a second: 7.5 s for
2,400 nodes. A gateway without requests holds no connection.

**Streams use several cores as a side effect.** A read of 512 KiB or more goes to another worker if that has under half as many bytes
pending, and the appends of a PUT are encrypted by the three nodes' workers.

With 130 nodes and eight threads, where reads change threads, a gateway under load held 341 descriptors against 1,739. A GET of 4 KiB cost it
355 µs against 409, with [batched lookups](batched-lookups.md) (one run each, on an overloaded machine). The switches were not measured alone.

## What went wrong

The first version started connecting in each worker only after that worker's first call. The test with 32 threads and one PUT then
never saw all nodes connected. The first call now starts all workers.

## Connections and placement, in detail

A stalled download also gets the time to read up to 6 MiB of sent bytes at `min_transfer_rate`: by default 2 to 26 minutes. At
`max_connections` it gives way after 1 s, unless it has resumed once and keeps that rate; an upload after at most 5 s.
Downloads that saturate the gateway's link share it.

Only a busy gateway connects to nodes: once to each for reads (up to 128 times in a small cluster), and once to each
written in the last minute.

With `[cluster] placement_seed` (for experiments), placement depends only on the seed, bucket, key, block index and live nodes,
and a PUT takes one more transaction.
