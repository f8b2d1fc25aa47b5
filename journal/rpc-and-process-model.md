# RPC and the process model

## Problem

Four roles talk to each other with mutual TLS. A lab runs 1,000 node processes on one machine, and
every control byte counts against caps as low as 112 KB/s, so threads per process and bytes per call
both matter.

## Options

| Option | For | Against | Outcome |
|---|---|---|---|
| gRPC everywhere | Nothing to write | A client starts 38 threads (the design's measurement), so 1,000 nodes would pass the kernel's 32,768 process IDs | Only between `meta` and etcd |
| One call per connection, pooled | Cancelling is closing | A handshake, about 2.4 KB and a round trip, lands in read p99 whenever the pool grows | Rejected without building |
| Multiplexed frames on one TLS connection | 16 bytes per call and direction; frames of one loop turn share a record | A large response delays the small ones behind it | Chosen, with *lanes*: a caller can ask for a separate connection |

The first version ran on Asio's `ssl::stream`, which makes one system call and one trip through the
scheduler per 16 KiB record. That was half of the CPU time of nodes and gateways in PUT and GET. The
channel now shares the TLS socket of the archival flows, which moves several records per call.

## Crash-only roles

A graceful shutdown of coroutine servers needs every background task to be tracked and joined, and
gives a second stop path that power loss never takes. Roles therefore have none: SIGTERM exits at once,
and `cluster down` sends SIGKILL. Every test that stops a process exercises recovery. The cost is that
LeakSanitizer sees only unit tests and commands, not servers; their memory is watched through peak RSS
in the lab's report.

## Finding a process

`cluster up` and `down` keep no PID file, which can name a recycled ID after a reboot. Each role holds a
POSIX record lock in its data directory, and `F_GETLK` gives the holder. The same lock stops two
processes from sharing a directory.

## Congestion control

The development kernel defaults to BBR, which paces by its own estimate of the rate. Sockets first selected Reno,
the one algorithm that an unprivileged process may always choose, so behaviour does not depend on the
host's default. This was chosen by reasoning, and the lab showed it to be wrong for reads: only archival
and repair sockets now select Reno. See `pacing.md`.
