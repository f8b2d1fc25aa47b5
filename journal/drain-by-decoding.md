# Draining by decoding

## Problem

`drain` copied every piece out through its rack's uplink, at a fifth of it. For an equal share of 40 PB behind 1 Gb/s that is 430 days. Switching the
rack off first was 11 times as fast, because a rebuild decodes over all other uplinks, at half of each. So the unsafe way was the fast one.

## Options

| Option | Verdict |
|---|---|
| Decode whatever lies in a slow rack | Leaves that uplink idle, and a fast rack is also only one uplink of 60 |
| Treat a draining rack as lost | Its pieces would be no sources, and a stripe with five of them could not move |
| **Plan a copy and a decode, and take the cheaper for each byte** | Chosen. A link's price grows with the blocks that wait for it, so the rack sends what its uplink carries while the others decode the rest. |

Only the chosen one was built. Old copies go only with the commit of their replacements, so the rack protects the data throughout. Replicas already came from the cheapest holder.

Two more changes were needed, which were not measured by themselves:

- **The share.** At a fifth against a rebuild's half, a drain could not come within 2.5 times. It now claims the urgent share, and keeps its low rank.
- **The destinations.** A fifth of the replaced replicas went into other slow racks, which have 2.4% of the uplinks. Replacements now avoid them, after a loss too.

## Result

`benchmarks/slow_racks.py retire`: eight racks at 200 Mb/s, one of them lowered to 20 Mb/s after archival. Real processes on a busy machine.

| Seconds for 100 MiB, three runs of about 300 MiB | Drain | Rebuild after stopping the rack | Ratio |
|---|---|---|---|
| | 5.8, 5.6, 5.6 | 5.3, 5.3, 5.2 | 1.11, 1.06, 1.07 |

With 120 MiB the ratio was 1.4, probably because a running rack also waits for its deletes. No large cluster was measured.

## Cost

A decoded byte costs about 3.3 crossings and up to ten disk reads, against one of each. The drain of a single node decodes too, once its uplink has a queue.
In [the lab with filled slow racks](slow-rack-fill.md#what-slow-pieces-cost-reads), with the kill of `--lose` left out, reads beside the drain of a slow rack had a p99 of 20 ms, against 7 ms before the job and 14 ms beside that rack's rebuild.
The medians were 4.1, 3.4 and 3.7 ms, and the phases lasted 16 and 13 s, with a fixed wait. These are single runs; uplinks of 50 Mb/s need 2.6 ms for one read. An operator's `repair_share` caps both.
