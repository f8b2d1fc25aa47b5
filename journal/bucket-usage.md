# Usage by bucket

## Problem

Chargeback meant listing every object, and egress was unknown.

## Objects and bytes

| Option | Verdict |
|---|---|
| A periodic scan | Its work follows what exists |
| Counters in `BucketRecord` | The root owns that record, and each change of it goes to every group |
| A table in each group, changed with the object | Chosen: one more small write for each bucket in a transaction, which a group commit shares |

Earlier releases kept no such counters. A background transaction counts 2,000 objects at a time behind a cursor, and a change counts
only if its key is behind the cursor, so the sum is exact without stopping writes. It starts at cluster version 3, because an older writer would not maintain the
counters. The consistency checker of the unit tests and of the simulation compares them with the objects.

The counters follow the stored records. While slots move, two groups hold some objects, so `usage` says that it is inexact.
Counters by slot would be exact then, with up to 4,096 records for each bucket.

## Requests and bytes transferred

Each event loop counts in its own map. A gateway adds its counts to the root in one transaction every 5 s, if it has any, and when it stops; with over
100 gateways less often, so that the root gets at most 20 a second. A report is retried under one request ID for five minutes and then dropped, since
counting twice is worse for a bill than counting less. Refused signatures and refused anonymous reads of private buckets are not counted, so a stranger cannot raise their bill.

Asking every gateway at the time of the command would need no write, but its counts would end with each restart.

## The access log

The process log waits for each line to be written, which suits deletes and not every GET. The access log has its own thread and files,
and drops the oldest of 16,384 queued lines rather than delay a request. It omits the query, which holds a presigned URL's signature.
It is off by default because it records what every client reads.
