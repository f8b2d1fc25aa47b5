# One protocol version

## Problem

Three releases could run together, and each pair had its own rules: 459 lines in whole files, about 250 scattered ones, twelve test
files and five known issues. Two of those issues could lose or revive a write, and no code in the new version could fix them, because the
faulty decisions were made among old processes. Metadata groups would have multiplied the cases.

## Decision

Only the previous release may run beside this one. Stored data of every release still opens.

- Peers negotiate a protocol version through ALPN, at 10 bytes in each direction of a handshake. A peer without it has version 2.
- The cluster version is the `format_version` that the cluster record already had. A voter of 0.2.1 therefore refuses to start on
  upgraded data by its own check, which no new field could have made it do.
- The writer raises it when the latest request of every process, at any member, had the new version. It collects the members' tables
  once a second, and only during an upgrade. A silent process counts as old for ten minutes.
- From then on the metas refuse every call of an earlier process, and leave such a voter out of their quorums. Every role needs the
  metadata, so nodes and gateways need no check of their own.

| Option | Why not |
|---|---|
| A version field in each metadata request | It misses the calls between voters, and an old voter could become the writer |
| A first frame on each connection | 0.2.1 answers it with an error, and it costs a round trip or special handling in flows |
| Only the writer records peers | Queries and the node table are served by any member, so an idle gateway would delay the rise by ten minutes |
| Ask each process on its metrics port | A firewall may block that port, and an unconfigured process would be missed |

## Telling 0.2.1 from earlier releases

None of them sends a version, so each role is recognized by something that 0.2.1 added:

| Earlier process | Recognized by | Then |
|---|---|---|
| Voter, by a voter | Its status has no voter set | It is not eligible, and its proposals are refused. The upgraded voter stays out and logs why. |
| Meta, by a client | It lacks `ForwardToWriterRequest` | The call fails with the cause |
| Node | The release in its declaration | Its registration and heartbeats are refused |
| Gateway, archiver | It polls the cluster view without pages | Its requests are refused until a poll has pages |

The metas' refusal is retryable. It was final at first, and in a run against a real 0.2.0 one voter that had been upgraded by mistake then
failed PUTs of the otherwise healthy old cluster.

A gateway of 0.2.0 that runs while all voters are replaced can make requests until its first poll, at most half a second. Refusing writes
until a peer has proved its release would close that gap, but would pause the gateways of 0.2.1 at each change of the writer.
