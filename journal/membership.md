# Membership

## Problem

With 2,400 nodes and 60 gateways of four threads, the idle writer's loop was 91 to 98% busy and the writer changed with no fault.
Each gateway thread polled every 500 ms, and the loop built every node's status for each poll.

## Measurements

`benchmarks/membership_scale.sh`: five real metas and an archiver, stub nodes of twelve disks with their own connections, and real
watchers as gateways. Other work kept the 32 cores at a load of 55 to 90, and each row is one run. The stubs hold no leases, so the
archiver restarts every 20 s and fetches the whole exact table each time.

| Build | Nodes | Gateways | Writer's loop | All metas, cores |
|---|---|---|---|---|
| 0.2.1 | 2,400 | None | 28% | 0.35 |
| 0.2.1 | 2,400 | 240 threads of 0.2.1 | Overloaded: 694 heartbeats answered a second | 4.58 |
| Node table, and heartbeats from memory | 2,400 | None | 25% | 0.33 |
| The same | 2,400 | 300 | 25% | 0.34 |
| With relays | 2,400 | 300 | 10.5% | 0.52 |
| The same, with changing loads | 2,400 | 40 | 11.5% | 0.48 |
| The same, during an upgrade | 2,400 | 240 threads of 0.2.1 | 30%; all heartbeats answered | 1.64 |
| With one HMAC context | 2,400 | 300 | **8.7%** | 0.43 |
| The same, with changing loads | 2,400 | 300 | 9.3% | 0.46 |
| The same | 10,000 | 20 | 16% | 1.04 |

The median gateway knew of a silent node 3.22 to 3.37 s after its last heartbeat, and the last one after 3.37 to 3.46 s. The
design of 0.2.1 gives 3.25 and 3.5 s.

`benchmarks/membership_scale.sh DIR` measures the idle writer. With 2,400 stub nodes and 300 stub gateways, on 32 overloaded cores, its event
loop is 9% busy; with 10,000 and 20, 16%.

## The node table

| Option | Why not, or why |
|---|---|
| A log of deltas with a base snapshot | Needs trimming, and a second path for clients that are behind |
| Long polls on followers | A stale follower looks like a quiet cluster, and the gateways' history marks would no longer reach the writer |
| **A compacted log, a poll of the writer for its version, and followers as caches** | One path for any lag. A cache needs no store, so another metadata group can be one |

Gateways need no customer rates, and free space only roughly, so their table changes only with a state or by a ratio. The archiver
needs every load each second, but there are few archivers. Its table comes from the writer: with one reader a cache saves nothing.
Liveness is an entry of its own and short pages come with the poll, so a stalled follower does not delay the news of a failure.

The watcher still updates its view in place, because the archiver and the commands keep references to it. Gateway threads get
immutable snapshots that share unchanged records.

## Heartbeats

I expected the handler to be the cost: five database reads, three parses and two signatures. Removing most of that gained only 12%.
The profile was flat, with 31% in the kernel and the rest in TLS and RPC code for connections that had been idle for a second.
So only fewer RPCs help. Followers now batch for 25 ms, which gains 2.4 times on the writer and costs half as much again in all.

A relay can delay or reorder a heartbeat, which would keep a dead node alive or bring back a failed disk. The writer refuses both
kinds, and any mark that might prove a loss, and the node then calls it directly.

## What remains

- Registering 10,000 new nodes took about 100 s, at 55 to 100% of the writer's loop. Each one changes the topology version, which
  made the next heartbeat of every node parse its record again. It now only compares the bytes; that gain is not measured.
- The publisher rereads all records, off the loop, when any has changed.
- Every client still keeps the connection on which it first found the writer.

## The thresholds

Heartbeats beyond 100 nodes, and the gateways' polls beyond 500, go through the other replicas, which pass them to the writer every 25 ms
(`stripeline_meta_relayed_requests_total`). A client calls the writer itself if its relay fails or takes 200 ms. The writer refuses a
relayed heartbeat that is older than that, or than the node's last one.

The writer publishes the view as a **node table**: the latest serialized value of each record, liveness and load, in order of
version. A client gets only the entries after its version. A new writer starts a new table, and does not resend unchanged records.

| Table | Readers | A value is published again | Served by |
|---|---|---|---|
| Exact | Archivers, commands | On any change | The writer, off its event loop |
| Summary | Gateways | On a change of state; of free space by 1/16, or by any amount under 128 MiB; of a disk's speed by 1.5 times | The writer up to 4 KiB; beyond that any other replica, as a cache |
