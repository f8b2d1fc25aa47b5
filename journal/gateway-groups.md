# The gateway and metadata groups

## Problem

With [several groups](metadata-groups.md), a group that is down may cost only its own keys. A gateway had one of each queue: a lookup batch,
a packer's transaction, a pool of open writes, a read report. Any of them would have made all keys wait for one group.

## Decisions

**Each queue exists once per process and group.** A key's group also owns its new blocks, so the packer fills one block per bucket and group.
The write pool moved from the threads to the process: one for each thread and group would mostly have expired unused. Block sizes follow the
stored bytes divided by the number of groups, because a stripe takes its blocks from one group.

The cost, by arithmetic: batches shrink and blocks fill more slowly, by the number of groups. At 200 MB/s for a gateway and 32 groups, a bucket's
64 MiB block fills in 11 s, well within the ten minutes after which it is sealed. A bucket that gets under 0.1 MB/s for each gateway and group leaves short blocks.

**Requests for a group that is down are limited to 32.** Separate queues are not enough. Each such request holds a connection for 15 s, so 300 a second
take all 4,096. It also holds buffers, and when its client leaves, the [admission limit](overload.md) falls for everyone.

| Option | Verdict |
|---|---|
| An admission queue, a connection limit and a buffer budget for each group | Three mechanisms, and a hot key could use only its group's part |
| Refuse all requests for that group | An outage of 3 s would fail the requests of a quiet gateway, which today only wait |
| **Probe the group, and refuse only beyond 32 requests** | Chosen. Requests of the first 3 s still pile up. |

Only the last was built. A group is probed once a second while it has requests or the cluster view is late, so an idle gateway sends nothing. A single group is never
limited. A copy counts for its destination's group only.

**The root's outage costs its own keys, listings and changes of buckets.** Three things needed the root for every key, and no longer do:

- Access keys expire after 3 s. They now come from the first group with slots that answers; a revocation waits until all of those have it. The first version also
  asked empty groups, one of which revived a revoked key in a test.
- A large PUT asked the root for its bucket. It now looks its own key up.
- `/health` failed after 10 s without the root, and a load balancer would have dropped every gateway. Any group's answer now counts.

A gateway still cannot start without the root. Its view of the nodes stands still meanwhile, so it learns of a dead node only from its own requests.
A test then killed all three holders of a long PUT's first block, and the PUT returned 200; with the root it gets 503. The gateway now [reads a byte](growth-while-serving.md#dead-holders-while-the-root-is-down) of each
earlier block before it commits with a stale view.

## Found on the way

Merging appends into one transaction dropped `sealed_lengths`, so every seal looked like one from 0.2.1, which the metadata believes. After a rollback it
could have confirmed a block at less than its acknowledged length. No test had looked at the request that the committer sends.

## Listings and outages, measured

A page of 1,000 keys takes 0.7 to 1.4 times as long over eight groups as over one (`benchmarks/group_listings.py`, on one busy machine).
With the root of three groups down, none of 2,000 GETs and 2,000 PUTs of the others' keys failed. Their p99 was 29 and 43 ms, and up to 36 and 124 ms after a node's loss too
(`benchmarks/group_outage.py --seconds 10`, with and without `--pause`, on one busy machine).
