# Leases

## Problem

The cap must hold when a node or the leader is paused or cut off, so a grant has to expire by
itself, and its capacity may be reused only when nothing of it can still be on the wire. A job also
has to be back at speed within 5 s of a node crash and 10 s of a leader crash.

## One lease per node

A lease per grant needs renewals in proportion to the flows in flight, over capped links. With one
lease per node, a *session*, the heartbeat has a constant size, and tasks name their session. The
price is that a lapse aborts all of that node's tasks. The leader uses a session only once the node
has echoed it; otherwise a task could overtake the reply that creates it.

## Leadership without clocks

A standby takes over when it has seen one revision of the lease record unchanged for a whole lease on
its own monotonic clock. The holder counts from when it sent its request. An expiry time stored in
the record would have made the cap depend on clock agreement.

| Duration | Value | Why |
|---|---|---|
| Node lease | 2 s, renewed every 0.5 s | Tolerates two lost heartbeats. It never outlasts the leadership. |
| Leadership | 4 s, renewed every 0.25 s | Longer than a metadata failover, which would otherwise abort every stripe. 5 s was the first choice; with the next row it left under 2 s of the 10 s goal. |
| Drain | 3 s | `TCP_USER_TIMEOUT` of flows, plus the time to the first retransmission. The new leader lists and prices the batch meanwhile. |

A crashed node could free its grants at once, since its peers see a reset. But a reset on the control
connection does not prove that the process is dead, so its outgoing flows stay charged for lease plus
drain. That is one node's part of one uplink.

## A deposed leader re-executes itself

Unwinding jobs, attempts, repair and the reclaimer would need shutdown code in each of them, run only
in rare cases. Exiting needs a supervisor. `execv` of its own binary keeps the process ID and takes
the crash-recovery path, which is tested anyway.

## Wrong guess: heartbeats can share the event loop

With 2,400 stub nodes on a machine at a load average of 110 to 130, the archiver committed 3,942
stripes in 351 s and aborted about 40,000 attempts. Heartbeats queued behind task replies and missed
their 2 s; each lost session closed a connection, failed its stripes and cost a TLS handshake, which
made the queue longer. Two changes:

- Leadership renewal and heartbeats have their own thread and port. So that a hung main loop cannot
  hold the leadership for ever, renewals stop 30 s after its last sign of life.
- A node's connection is closed only if it has no session a second after losing one. A node that was
  merely late answers its pending calls itself, which frees its grants without the drain.

## A quicker takeover

A failover stopped all transfers for 8 s: 4 s for the lease, 3 s for old flows, and the planning. Neither wait is needed
for correct commits, which epochs fence. Both protect the cap.

| Option | Verdict |
|---|---|
| A shorter lease | It must span a metadata failover. |
| The new leader adopts the running attempts | Needs every plan and grant in the metadata, or reported by the nodes. Not built. |
| **Claim the lease when the leader's port is closed, and let the nodes confirm** | Chosen. A node that echoes the new lease has ended its old flows. |

A large cluster always has dead nodes, which cannot confirm. So a node now renews its lease only within 7 s of an
answered heartbeat, and one that the metadata service has not heard for 12 s is not awaited. A node that failed more
recently still costs the old 7 s, and a leader whose machine dies silently still costs 4 s.

In lab-real-night the successor led within a second of the kill, and had its batch ready 0.66 s later. Over the 12 s around
the kill the fast uplinks carried 71% of their cap, against 75 to 79% before and after. The stripes in flight are lost too.

## Why leases expired on nodes that were short of CPU

At a load average of 130, lab-three-rack aborted 334 attempts. In 106 a node ended its tasks for lack of a lease, but in only
18 did the leader miss one. A renewal reached the tasks through the queue of their low-priority thread, behind the timer that
ended the lease. That thread also held the lock of the read backlog while it was preempted, and renewals and reads waited for it.

The lease is now shared between the threads, and nobody waits more than 1 ms for that lock. Each renewal reports how long the
previous one waited for the task thread, and the leader admits fewer stripes while the median exceeds the pacing slack.

## The first burst of a job

With that, a saturated machine still aborted 7% of the attempts, at a read p99 of 1.05 s. In `lab-cpu-bound`, on four cores,
the job admitted 700 stripes before any node had reported a delay. Almost nothing committed for ten seconds, and reads were
slowest in that time. The limit now starts at two attempts per node, which no lab scenario reaches in the model, and beyond
that it grows no faster than attempts commit.

| Cores | Starts at 750: aborts of 1,024 stripes, read p99 | Starts at 200 |
|---|---|---|
| Idle machine | Not run | 0, 69 ms |
| Shared, load average 60 to 180 | 0, 500 ms; 0, 161 ms; 0, 307 ms | 0, 108 ms; 0, 910 ms |
| Shared, and the job took over 130 s instead of 40 | 698, 4.5 s | 58, 7.2 s |

Other work on the shared cores was not controlled, so only the aborts of the last row differ clearly. There reads took
seconds even before one of the jobs, and both goals are missed. The 910 ms come from four seconds of one run, for a reason that was not found.

The first version also made the recovery from 8 attempts wait for commits, which could hold back a job that links limit after
one short delay. Only the 910 ms run has the present rule, which returns to the initial limit within 3 s.

## Takeovers in use

A standby takes over within 1 s if the leader's port is closed, otherwise after 4 s. With an unreachable node, it waits until the old grants have expired. A deposed leader restarts as a standby.
