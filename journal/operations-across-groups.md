# Operations across metadata groups

[metadata-groups.md](metadata-groups.md) has the groups and their server side. This is the client side: routing, listings, copies and bucket deletion.

## Routing

**Problem.** Every role called one `MetaClient`. A request that reaches the wrong group can give a wrong answer instead of an error: `LookupBlocks` leaves out unknown IDs, and a
listing is just shorter.

| Option | Why not, or why |
|---|---|
| Any member forwards to the owner | Two hops for (N-1)/N of the requests, and a group that is down ties up the others |
| Each caller picks the group | 70 methods and over 100 call sites, each with its own splitting |
| **Each method has a scope** (`metadata/method_scope.h`) | `MetaGroups::Call` routes by key or ID, and splits and joins batches. A method without a scope does not compile with it, so a new one cannot reach the root by default. |

With one group, `Call` is one comparison before the root's client, and no slot map is read. Transactions read no intent and no closing.

## Listings

A page is a k-way merge. Fetching 1,000 entries from each of eight groups would decode 8,000 records for it. Instead each group is asked for its share of the slots plus three standard
deviations: 161 entries, or 1,288 in all. If a group runs out, a second round asks every group that is short, by the fraction that it has had so far. That also covers common
prefixes, which can be in all groups. Returning a short page instead is legal in S3, but a client that asks for n keys to get the first n would break.

`benchmarks/group_listings.py`: 20,000 objects, one connection, through the gateway, the median of 20 whole listings, alternately. All voters shared one 32-core machine at a load near 100.

| Groups | ms a page, by round | A second run |
|---|---|---|
| 1 | 8.8, 7.8, 8.3, 9.3 | 14.4, 15.5, 11.7, 9.8, 9.3 |
| 8 | 7.3, 5.6, 8.0, 7.6 | 17.9, 22.1, 12.4, 11.1, 11.6 |

The ratio is 0.7 to 1.4; the goal was 2. The groups read in parallel, which needs free cores. I did not time the fetch of 1,000 from each. The root's answer decides whether the bucket exists; another group that lacks it has no keys of it.

## Copies and bucket deletion: one kind of conflict

Both leave a marker that must stop other changes: an intent on the source key, or a closed bucket. Both can be abandoned by a gateway that crashes.

| Who ends a marker | Why not, or why |
|---|---|
| A timeout | An intent's would rest on the clocks of two groups. A closing's would stop a bucket's writes for that long. |
| The group that meets it, before it answers | A packed write is one of a gateway's group commit. All of them would wait for the other group, which may be down. |
| **The client that meets it** | The one write gets `OBJECT_CONFLICT` and stays open. Its gateway aborts the copy or reopens the bucket, and repeats it. |

- An intent names an **open write** of the destination's group, and the commit requires it to be open. I first meant to record only aborts. But those records expire, and a gateway that
  was paused for longer would then commit from a changed source. The price is one more commit: a copy across groups has three in series, and two in the background.
- Intents are a table of their own. In the object's record they would have cost a writer no read, but each `UploadPartCopy` would rewrite a record of up to 4 MiB twice.
- The model has no fairness. Copies of a popular key could put a new intent between a writer's abort and its repetition forever, so a refused writer blocks new intents for up to 1 s.
- **Open:** an intent whose destination group is down blocks the changes of its source. To try: the destination accepts the commit only for some seconds of its writer's monotonic clock
  after the open, and in the same term. A writer may then drop an intent that it has seen for longer. That rests only on clock rates, as the archiver's lease does.
- A deletion first lists one key. So the usual refused deletion, of a bucket in use, never closes it.

## What the simulation found

`fault_simulation --groups N` runs the product's services and clients on N stores, which crash, pause, are cut off and go back in time alone or together.

| Finding | Cause |
|---|---|
| A meta aborted on `ListJobs` | A group's copy of a job has no value, and so had no ID |
| The archiver crashed while grouping | The first group's leftover stripes have no source rack |
| The archiver wrote past a bit vector, in 1 of 400 schedules | Recombination marked the blocks of earlier groups' stripes too |
| A job's count of unreclaimed copies wrapped | The root lost the job in a rollback, and a later backup brought it back. The group had dropped its counters but not its spares. |

My first workload could not catch the planted bug `remove-intent-without-abort`, for two reasons. Its four keys all hashed to one of two groups. And a copy committed sooner than
any writer could pass it, until it got the delay of a packed write.

[growth-while-serving.md](growth-while-serving.md) continues with moving slots.
