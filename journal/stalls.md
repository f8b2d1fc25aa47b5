# Stalls

## Problem

On 2,400 nodes whose hosts withheld 17% of the CPU time, 685 of 5,113 attempts were aborted with no injected fault. They came in two bursts, in which
leases lapsed on many racks. A lapse ended all of a node's tasks, and each task ended its stripe. `lab-stalls`, which stops a rack for 2.5 s eight times,
took 52 s against 34 s, with 271 aborts and 2.79 crossings against 2.03.

The lease exists for the cap: a node without one must not send. That needs no abort.

## The lease

| Option | Verdict |
|---|---|
| A longer lease | Delays every takeover and `set-share` by as much. |
| A new session after a lapse, with every grant sent again | Frees a silent sender's rates after 5 s, but needs messages for every task just when the cluster is slow. After a stall of the leader that is all of them. Not built. |
| **The session outlasts a lapse, and its grants stay charged** | Chosen. The next renewal restarts the flows, with no other message. An archiver of 0.2.1 starts a new session instead, so no flag is needed. |

Capacity is still reused only after the session is abandoned and its lease and retransmissions have ended. The session ends after 8 s of silence.
That is a judgement, not a measured optimum: waiting costs the silent senders' rates and, at the end of a batch, time. An abort costs half an attempt's bytes.

A lapse no longer resets sockets. A stopped process could never do that, so the bound of 3 s on retransmissions already covers it, and a reset would
cost a handshake for each flow.

A lapse is noticed too late to help with a stall of 2.5 s, so a node counts as stalled when its renewal is 0.3 s overdue. The scheduler then lowers the
flows that wait for it. Decreases used to be confirmed for a whole transfer, which one silent sender prevented; they are now confirmed for each flow.

## Broken connections

A stopped process keeps its connections. A stopped virtual machine does not: after 2.5 s its peers' kernels give up, as the cap requires.

| Option | Verdict |
|---|---|
| Rewind the whole chain to the offset that the parity writers have | Needs agreement among all tasks of the plan, and steps, scanners and digests that can go back. Not built. |
| Acknowledgements from the receiving process | More reverse bytes, and a replay buffer that also holds the receiver's socket buffer. |
| **Each hop keeps what TCP has not acknowledged** | Chosen. Steps see an unbroken stream, so the parity arithmetic is untouched. |

It rests on Linux keeping acknowledged bytes readable after a reset, which a test checks. If such bytes are lost, as behind a TCP proxy, the receiver finds the gap
and fails the task. A receiver that has finished discards a resumed flow's bytes, since only its last acknowledgements were lost.

A control call whose connection breaks is repeated. A request of the old connection can arrive after one of the new, and would restore a rate whose decrease
was already confirmed. So grants carry the number of the repetition.

A second failure within a second is a refusal, so a crashed process still fails its stripes at once. **The cost** is a node that keeps its lease while
its packets to some peers are dropped: its flows now fail after 7.5 s instead of 2.5 s. The sender cannot tell that from a stall.

## Why leases lapsed

The bursts did not recur in three later runs with 11 to 12% of the CPU time withheld, so their cause was not observed. The code had three ways to turn one slow
process into a lapse on every node:

- A node discarded a reply after 1 s, although it was good for 2 s. One thread answered all nodes. It was 35% busy on a machine that lost 45% of its time.
  The timeout is now the lease's duration, and six threads answer.
- No node lease outlasts the leadership, whose renewal is a write on a metadata writer that was 87% busy. See [membership](membership.md).
- Each failed renewal triggered a heartbeat to that writer. It still does, but only until the lease lapses.

## Results

`lab-stalls --quick` on an idle machine of 32 cores, alternating with the same seed without faults; one run for each row. It includes the
scheduler's response to stalled nodes, whose gain by itself was not separated.

| Eight stalls of a rack | Seed | Time with / without, s | Ratio | Aborts | Crossings | Largest use of a cap |
|---|---|---|---|---|---|---|
| Before: stopped for 2.5 s | 1 | 52.0 / 34.0 | 1.53 | 271 | 2.79 | |
| Stopped for 2.5 s | 1 | 37.9 / 36.1 | 1.05 | 0 | 2.06 | 0.974 |
| Stopped for 2.5 s | 702 | 37.2 / 34.1 | 1.09 | 0 | 2.04 | 0.975 |
| Stopped for 5 s | 703 | 40.8 / 34.4 | 1.18 | 0 | 2.08 | 0.977 |
| All packets dropped for 4 s | 704 | 43.5 / 35.0 | 1.24 | 20 | 2.15 | 0.975 |

The first run without faults had a busier host than the others, so 1.05 flatters; against 34.1 s it is 1.11.

The last row's aborts were ended sessions and control connections that timed out; they were not traced further. TCP's backoff should stretch an outage of 4 s to
over 5 s, and stalls start 3 s apart and may hit one rack twice. Reconnecting after each unanswered renewal would shorten that, but would answer a slow
leader with a handshake from every node.

On 2,400 nodes whose hosts withheld 21% of the CPU time, and over 30% on 15 racks, no attempt was aborted.

With 2,400 stub nodes (`benchmarks/archiver_scale.sh`), each of the six lease threads is 4% busy, which projects to 17% at 10,000 nodes. The total is
no lower than before: nearly all of it is socket and TLS work, which only fewer requests would save.

## The timeouts in use

A node's tasks and grants belong to a *session*.

| Event | Result |
|---|---|
| No renewal for 0.8 s | The node gets no new stripes. Transfers that it blocks yield their rates; its own stay reserved. |
| None for 2 s | The node stops writing. Its kernel may retransmit for 3 s more. |
| It renews within 8 s | Its flows continue. The same holds when the leader or the metadata service stalls, unless a standby takes over. |
| None for 8 s, a restart, or a refused connection | The session ends, and its stripes are planned again. |
| A flow's connection breaks | The sender reconnects and continues after the last acknowledged record (`stripeline_node_flow_reconnections_total`). It gives up after about 8 s. |
| A control connection breaks | The archiver repeats its request, and the task goes on. |
| A task takes 30 s plus 20 times its granted time | It fails, unless an earlier task on one of its nodes has ended within 30 s after waiting for a disk. |
