# Grants: what a link is charged for

## Problem

Archival bytes must stay under the cap in every 1 s window, yet a batch may take only 1.25 times a
bound that counts payload alone. Every reserve comes out of those 25%.

## The invariant, and two mistakes on the way

A flow puts at most the integral of its rate plus an allowance into a window, and the allowance
counts only if the flow ran when the window began.

- **Charging current allowances is not enough.** If twenty flows end and one takes the whole budget,
  a window holds twenty allowances and a full second of rate. The ledger holds each link's peak
  allowance for one to two seconds. Found on paper.
- **The slack must be one fraction for all flows.** To try a longer slack on slow paths, the ledger
  charged each flow its own. The window test then measured 1.00001 of the cap: a window began with
  flows that have 2% of slack and ended with acknowledgements that had less. Reverted.

A lowered rate stays charged until its sender confirms it. An attempt that is held at rate zero
gives up its allowances, or a very low share would deadlock.

## Where the 25% go

lab-three-rack, fast uplink, relative to the payload:

| Item | Cost |
|---|---|
| Packet headers, TLS, handshakes | 5.0% |
| Acknowledgements | 2.5% |
| Pacing slack | 2.0% |
| Control reserve | 1.2% |
| Allowances of about 9 flows each way | 2.2% |
| Crossings above 2.0 | 1% |
| Dispatch and chain fill, 50 ms of 3 s | 1.7% |
| Capacity between plans, unused slow uplinks | about 3% |
| Start and end | about 3% |

## Allowances (modelled, elapsed / bound, before redistribution existed)

The first guess for a utilization of 0.82 on lab-fixed-stripes was bad packing. It was allowances:
27 flows a link at 0.43% each.

| Allowance | three-rack | two-rack | fixed-stripes |
|---|---|---|---|
| Two frames, reverse handshake | 1.445 | 1.351 | 1.519 |
| One frame (kept) | 1.439 | 1.329 | 1.449 |
| One frame, no handshake | 1.370 | 1.305 | 1.405 |
| None | 1.340 | 1.287 | 1.324 |

The handshake stays: paying for it in advance at the reverse rate would idle a flow for 50 KB.

## Control reserve

The first reserve was 40 KB/s, at most 10% of the cap. Subtracting acknowledgements from the lab's
counters showed about 3 KB/s of control traffic into a slow rack. Raising the reserve to 60 KB/s and
25% cost time (half-size three-rack in the lab: 1.267 to 1.288). Lowering it to 6 KB/s + 0.9% of the
cap took the modelled three-rack from 1.280 to 1.236.

That was measured on racks of five nodes, and was wrong for racks of 17: lab-thousand-nodes on 60
machines went from 76 s with faults to 96 s without, with 3,446 stripes in flight, their flows done,
waiting for their reports. The reserve now grows with the rack. The model has no control messages
and showed a gain.

It was also wrong for blocks under 512 KiB. Counting the pacer's charges gave about 10 KB of control
messages into the racks for each stripe (tasks 53%, rate changes 18%, reports 13%, deletes 10%, scrub
7%). So the need follows the cap divided by the block length, and the reserve is now at least 6 KB/s
plus 4,700 bytes for each mean block length in the cap. That equals the old value at 512 KiB.
Measured on 20 racks of five nodes, seed 11, one run each:

| Blocks, uplinks, cores | Reserve | Time / bound | Stripes in flight |
|---|---|---|---|
| 256 KiB, 30 Mbit/s, 16 cores | 16 KB/s (old) | 1.64 | 818 |
| | **26 KB/s** | **1.24** | 76 |
| The same on 8 cores, which limit it | 16, 26, 40 KB/s | 1.67, 1.62, 1.38 | 679, 80, 74 |
| 64 KiB, 8 Mbit/s, 8 cores | 9 KB/s (old) | 3.30 | 765 |
| | **28 KB/s** | **1.56** | 65 |

The 8-core row first suggested that 26 KB/s was too little; the count of stripes in flight showed that
it was not. Racks of 17 nodes were charged 1.6 times as much for each stripe, in a run short of CPU, so
this term grows by at most 1.5 with the rack.

The reserve can change only while no flow is in any 1 s window, since flows and messages would
otherwise each count on the same part of the cap. A segment therefore waits 1 s for the one before it.
Adapting the reserve to the measured queue was rejected for that reason: each change would need a
round of rate decreases, sent through the very reserve that is short.

## Slow links that also carry reads

On a 5 Mbit/s uplink one 64 KiB read takes 105 ms. A flow stops meanwhile and can make up only its
slack, so about a tenth of the grant is lost. A longer slack is charged to the cap and gains nothing:
on a reduced two-rack lab, 20, 50 and 100 ms all delivered 0.83 to 0.84 of the cap. A sliding window recovers half of it
([scheduling.md](scheduling.md#catching-up-on-slow-links)).

## The budget's floor

At 5% of the cap, customer writes into a slow rack left no room for the acknowledgements of flows
out of it, and those attempts lived for 100 s. The floor is 20%.

## The charges in use

A node's disks are one more resource, with `disk_share` of their time. `LinkLedger` keeps these charges within the budget:

| Charge | Size |
|---|---|
| Granted rates | Payload, TLS and packet headers |
| Acknowledgements of flows in the other direction | 2.3% of their rate; 4.4% on paths with a cap under 500 KB/s |
| Pacing slack | 2% of both |
| Allowances | A frame for each flow, and a handshake for each in the other direction, until a second after they end |

The control reserve (`control_reserve.cc`) follows the stripe rate and the rack's size: about 1% of the cap for blocks of 512 KiB, and
at most 15%. The leader's own links reserve up to half of their cap. Together with [the pacer](../docs/pacing.md), this keeps every 1 s window under the cap.

Capacity is reused only after its sender has stopped or has confirmed a lower rate. If a cap is too low for one stripe, the job waits and its status names the link. New pieces reserve their disk space
from admission until commit.

## A lowered share

After `set-share`, no lease extends beyond 2 s until its node has confirmed the new rates. An attempt whose frames no longer fit a cap is planned again.
