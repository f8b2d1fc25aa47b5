# Control traffic

## Problem

Tasks, reports, rate changes and deletes cross the same links as parity and count against the cap. In
the lab a slow uplink's cap is 190 KB/s, and each stripe has 14 or more tasks and 20 deletes, a fifth
of them in slow racks. Unpaced, the first second of a job or one `set-share` would break the cap.

## Pacing

The ledger sets aside a reserve on each link, and `ControlPacer` keeps messages within it, counting
RPC, TLS and packet headers, acknowledgements and handshakes.

| Option | Verdict |
|---|---|
| Token bucket | The worst window is rate + burst, so a useful burst costs its size in steady rate. |
| Virtual scheduling: reserve a send time on all four links | A delay on one node's link pushes the uplink's clock forward and blocks the rest of the rack. |
| **Sliding window of 50 ms slots** | Chosen. The whole reserve is available at once, and a saturating sender still gets over 85% of it (the unit test checks both). |

A response cannot be paced from the archiver. Its expected size is charged with the request, and a
response that comes more than 100 ms later is charged again, so bunched responses delay further
requests. This part is an estimate and not a bound; the lab's `cap_peak_ratio` is the check.

There are two priorities. Tasks that move data, rate changes and cancellations may use the whole
reserve. Verification of kept replicas, report collection and deletes may use 75% of it, because no
link waits for them. A single queue would have put each commit's 20 deletes ahead of the next stripe.

When a share falls to 1%, so does the reserve, and the rate decreases themselves waited in it: the lab saw flows
at their old rates for 3.5 s. Urgent messages now keep the previous reserve for 0.8 s, so their bytes have left the
1 s window when the new cap applies.

## Keeping it small

- Each node gets only its own task, not the plan.
- Deletes are collected per node for a second: a request costs about 280 bytes on the wire in both
  directions together, and one more copy costs 18. At the end of a job they are sent at once.
- Rate changes for one node that wait at the same time share a request.
- Connections are opened when a node gets its lease, so a job does not start with 2.4 KB of
  handshake per node.
- Heartbeats go to another port and have a constant size.

Measured in lab-three-rack: about 3 KB/s on a slow uplink and 10 KB/s on a fast one. My estimate
had been 8 to 16 KB/s on a slow one; it assumed five hops in each slow core rack, where the planner
now uses one or two.

## Customer load

Budgets follow each link's customer load, averaged over about 2 s. Right after an upload the average
kept every budget at its floor, and the job idled for 2.7 s. Taking the minimum of the average and
the latest sample would bias steady, noisy traffic downwards, so the average is limited to twice the
latest sample instead.
