# Cluster time

## Problem

Each process trusted its own wall clock.

| Wrong clock | Harm |
|---|---|
| The metadata writer, a day ahead for ten minutes | It forgot results that were issued a day ahead, which moved the request horizon there. After the correction every transaction was refused for a day, node registration included. |
| The writer, ahead | Blocks carried future write times. A selection ends after 1,000 recent blocks in a row, so it missed everything written after them. |
| The writer behind, or a gateway ahead, by more than `upload_expiry` | Every unfinished multipart upload was aborted, with its acknowledged parts. |
| A node or gateway, behind | Its transactions were refused, and a node exited at registration. |
| The archiver, ahead | It archived hot blocks, and used up the job ID of a coming night, which was then skipped. |
| A voter, ahead | Generation numbers above any that a later forced recovery would choose. |

The first was reproduced; the others were found by reading every caller of the wall clock.

## Options

| Option | Verdict |
|---|---|
| Rewind the horizon when it lies in the future | Fixes the first row only. Kept, because it also repairs stores that are already in that state, and covers a step of all clocks at once. |
| A logical clock in the store, advanced by the writer's monotonic clock | Right for retries and expiry. It stops while the cluster is down, so it cannot serve `Last-Modified` or the nightly window. |
| Refuse to run on a skewed clock | Turns one wrong clock into a lost machine, and still needs the comparison. |
| The median of the nodes' heartbeat times | A new writer has no samples, and a cluster may have no node yet. |
| **The median of the voters' clocks, handed on in every response** | Chosen. One mechanism for all rows. A member needs three voters to serve anyway. |

`GetUnixMilliseconds` itself returns cluster time, so new code is right by default. A process steps it
only for a disagreement above 250 ms plus half the round trip, so with correct clocks nothing changes.

Certificates are still checked against the local clock. A machine whose clock is outside their validity
cannot connect until it is corrected, and leaves nothing behind.

## Certificates

TLS still used each machine's clock. A writer 400 days behind refused new connections, and its old ones kept it the writer (audit finding 32).

| Option | Finding |
|---|---|
| Certificates that start at the Unix epoch | Kept, because etcd and S3 clients check the start too. It did nothing for existing certificates, or for a clock past their end. |
| Verify against cluster time | A process learns that time over TLS. |
| Ignore both ends | A leaked key would never expire. |
| **Ignore the start, and exit after the CA's end** | Chosen. The exit is an ordinary failover, and systemd restarts the process until its clock is right. |

That was not enough for voters. etcd still checks the start, so a voter behind the CA of version 0.1.0 stayed up and kept proposing generations, and some PUTs took
up to 7.8 s (audit finding 36). Such a voter now exits too, before its first proposal.
