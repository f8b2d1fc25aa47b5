# The lab on 66 machines

## Problem

The first run on 2,400 nodes ([time-table.md](time-table.md)) used throwaway scripts. They sampled traffic four times a second, which cannot prove
the cap, checked no disk and kept no logs. The lab's own commands for separate machines had the checks, but not the speed: one Python client
process falls seconds behind at 4 Gb/s, and the parity check encodes every stripe in Python.

## Decision

Each machine runs the recorders of a run on one machine, locally, and writes under 1 MB of files. `machine report` joins them into the same
`Observations`, so one piece of code computes every figure and check for both. The machines need no channel between them, and can be released before
the analysis. The report of a 344 GB job takes 36 s on one core; stopping the recorders and verifying 480 GB on the disks takes 9 s.

| Part | Options | Chosen |
|---|---|---|
| Clients (since replaced by the Python workload of a run on one machine; see [real-night.md](real-night.md)) | Give `s3_benchmark` an open loop, as the first run did. Its contents differ from the lab's, so no disk check could identify them, and Zipf and sizes would exist twice. | Python draws the requests, 150 a second on each machine, and pipes them with their due times to a compiled sender. Its lag is 3 to 9 ms at p99. |
| Parity | Regenerate and encode all data in one place: an estimated 1,800 CPU seconds in Python, or 400 with ISA-L, which is the product's own library. | Each machine folds its pieces into 97-byte linear fingerprints, and the report encodes those. Data files are still compared with their values byte by byte. A run on one machine keeps the exact SHA-256. |
| Cap | Firewall counters, read by a timer: a late timer merges two intervals. | The lab's packet capture with kernel timestamps. It works on the tunnel between machines. Node links are not checked: a sender's port does not name its node. |
| Order of deletes | Leave it out, as `check` does. | Merge the machines' file events by time, with deletes replayed 0.25 s late for clock differences. A test moves deletes ahead of the job and expects violations. |

## A wrong first choice

The reference period for reads was everything from 5 s after the clients' start to the job. That gave a p99 ratio of 1.24, almost the target.
The series by 4 s steps was 121, 126, 89, 62, 53, 44 ms: the first 12 s are slow, presumably while gateways connect to 2,400 nodes. With the last
10 s before the job, the same run has 47 ms before and a ratio of 2.19.

## Benchmarks that measured nothing

`archiver_scale.sh` printed a result for a job that never left `selecting`: since the archiver checks who renews a lease, it refused the stubs' admin
certificate. `repair_speed.py` waited for a log line that no longer existed. Nothing ran either. Each benchmark now fails if it measured nothing, and
`tests/lab/test_benchmarks.py` runs them all at a tiny size, in about 100 s on a busy machine, and fails for one that it does not list.

## Differences from a run on one machine

A client on each gateway's machine compares every byte. The report is that of `run`, except:

- Links are not shaped, and the cap is checked on uplinks only.
- Parities are compared by linear fingerprints, and the order of deletes to within 0.25 s.
- The lab does not wait for a quiet cluster. Each `inspect` is one scan, and a surplus or absent file counts if every scan finds it.
- Requests less than 0.25 s apart count as concurrent. Stripes that compaction has retired are known from the manifests of their parities.
- `before` is the 10 s before the job. Faults, deletes and overwrites go on until the recording ends. `separate_gateway_reads` covers the gateways on machines without nodes.
