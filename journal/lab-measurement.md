# How the lab measures

## Counting archival bytes after the shaper

The cap is checked to 1.0 exactly and a good pacer runs at 0.95 or more, so a 2% counting error decides
the verdict. The count must be per link and direction, taken after the shaper, limited to one port,
include the headers of every segment of a GSO packet, and be sampled every 100 ms on 2,120 link
directions (1,000 nodes) on a machine whose cores are all busy.

| Option | Why not |
|---|---|
| `htb` class counters, one class for archival | Exact with GSO, but two classes are two queues, and the default must be FIFO. |
| nftables counters on the receiving veth | They count a GSO packet's headers once: 66 of 1,514 bytes per segment, up to 4.4% too low, the dangerous direction. A second counter for GSO packets bounds the error only to one header per packet, 2% for two-segment frames. |
| GSO off | Exact, but changes the acknowledgement pattern and the CPU cost that are being measured. |
| Any polled counter | A sample that is 20 ms late turns a window at 0.99 into 1.01. Dividing by the true length of the window hides bursts instead. |
| eBPF on tc, binning in the kernel | Exact, but needs real root; the lab must run under a user namespace. |
| **One packet socket with a mapped ring** | Chosen. |

These were rejected by reasoning; only the last was built. All bridges and the core share one namespace,
so one socket sees every shaped link: a node's outgoing packets as they are received by its bridge port,
everything else as it is transmitted, which is after the qdisc. Each 128-byte frame carries the kernel's
timestamp, the length and the GSO segment size, and numpy bins them in bulk. The recorder can be
seconds late without changing a figure, and the kernel reports drops, which fail the run.

Check: on a 3 MB transfer the recorder's total equals `tbf`'s own byte counter, which includes segment
headers, to the byte (3,137,024) on all four links of the path, and on the acknowledgements' path
(`tests/lab/test_network.py`).

The first version had one ring and kept every TCP packet. With 1,000 nodes, `perf` put 9.3% of the cluster's
CPU time in `tpacket_rcv`, over half of it waiting for the ring's lock. Now there is one ring per core, and the
filter drops other ports and the second sighting of a packet on an uplink.

## Network shape

A flat layer-2 network would need 1,000 x 1,000 ARP entries and flood requests through the slow links. A
namespace per rack would need 60 packet sockets. So racks are bridges, the core routes, and neighbour and
bridge entries are static. Namespaces are held by file descriptor, not by `ip netns` mounts, which every
`ip -n` call would have to copy. Building 1,011 hosts takes 12 s and shaping them 4 s (12 cores, busy machine).

Known difference from real switches: the bridge does not detach a packet from its socket, so TCP small
queues push back on a sender whose packets wait in its own rack's uplink shaper. Queues on `uplink.out` are
therefore somewhat shorter than in a real switch. Routing in the core detaches the packet, so `uplink.in` and
`link.in` are not affected. This is from reading the kernel's behaviour, not measured.

## Identifying files without trusting metadata

Word `i` of a value is `tag x base[i]` with `base[0] = 1`. The first eight bytes of a file then say which
value it is, and the first eight bytes of a parity are the parity of its members' tags. The replay of file
events needs one 8-byte read per file, and nothing from the product but the list of stripes, which the
recomputed parity confirms or refutes.

Considered: one-hot markers at the start of each block, from which a parity's members could be decoded with
no list at all. It fails for small blocks and was not needed; instead the list is polled every 3 s in runs
with deletes, so that stripes retired by compaction are known.

One inotify instance watches every node, which gives a single order of events. A file destroyed by a fault
stays "present" in the replay. Otherwise the product would be blamed for deleting an aborted repair copy of
a block that a wipe had already reduced to two replicas. The price is that, for such a block, one wrong delete
shows only in the final check.

## Time

`elapsed_s` ends at the unlink that brings the last archived block down to one file, not when the command
exits, so neither a slow progress poll nor an early "done" changes it.

## Files on a failed disk

Such a file is never unlinked. Once compaction had replaced its block, the lab took the unlink of the kept replica for that of the last spare, and reported
124.2 s for a job that ended at 116.1 s. It also counted the file in `unrepaired_files`, although three replicas of a shortened block held its objects.
d757269 corrects both. Earlier times of lab-real-night may include that error.

## Further rules of a run

- Packets are counted by kernel timestamp, in intervals of 100 ms.
- With over 256 hosts, nodes run at niceness 10.
- Only a rebalancing move of an intact block may last beyond `--settle-timeout`: each has 60 s, and all must end within 30 min.
- On an emulated disk, a call's class is its thread's name, such as `disk-read`; any other counts as archival. The tests' `create_disk` fixture adds a hanging `fsync`, a read-only disk, and failing creates.

## The steps of a run

1. Each node, five metas, two archivers and four gateways get a network namespace. Racks are bridges; clients and the other roles are on
   the core.
2. The data is loaded into the buckets `cold` and `hot`.
3. Each direction of each node link and uplink gets a `tbf` shaper, with a 4 ms burst, a 100 ms queue and no propagation delay.
   The product alone enforces the share.
4. Clients make 10,000 reads, continue while `cold` is archived and faults fire, and make 10,000 more. Every byte is compared.
   Before the last reads, what a fault or `--lose r3` killed for good is drained, and its rebuild measured.
5. The checker waits until the disks are correct, and reads every object back.

What is wrong at `--settle-timeout` is a violation; only [rebalancing](../docs/repair.md#rebalancing) may last longer.

Archival traffic is every packet to or from a node's port + 1, [counted](lab-measurement.md) as Ethernet frames as it leaves a shaper.
A missed packet or file event fails the run. A change of the share has 2 s to take effect.
