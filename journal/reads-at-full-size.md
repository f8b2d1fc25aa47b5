# Read latency beside a job on 2,400 nodes

## Question

A job raises the p99 of reads 2.4 to 2.7 times, against a goal of 1.2 ([time-table.md](time-table.md)). Each gateway shared eight cores with 40 nodes and a network tunnel.
How much of that rise is the machines', and how much the product's? Only separate machines show it: the 66 of the main job, and ten with only a gateway and its client.
Plain TCP at the job's rate, and busy loops with its CPU time, serve as controls.

## Result

af7c7f7b on `machines-full-size`, one run, with 15% of the processor time stolen and up to 49% on one rack. All 70 gateways got 130 reads a second throughout. The controls ran on the 48 fast racks' machines, at the priority of archival's threads.

| Read p50 / p99, ms | Gateways on fast racks' machines | On machines of their own | Lookups of the latter, from the histogram |
|---|---|---|---|
| Nothing, four periods of 8 to 10 s | 11 to 13 / 35 to 39 | 12 to 13 / 34 to 48 | 9 to 11 / 29 to 41 |
| Plain TCP, 40 MB/s from each machine | 14 / 61 | 14 / 45 | 12 / 45 |
| Copies in memory, two cores of each | 16 / 56 | 15 / 49 | 12 / 48 |
| Both | 14 / 72 | 13 / 46 | 9 / 29 |
| **The job** | 16 / **96** | 15 / **54** | 11 / 40 |
| The job over the 10 s before it; over the mean of the four periods | 2.4; 2.6 | **1.12; 1.31** | |

A second job, `machines-rebuild` at 7242a2a3 with four separate gateways, raised their p99 from 51 to 58 ms (**1.14**), and that of the shared ones from 61 to 119 ms.

So most of the rise belongs to a gateway and its client that share processors and a tunnel with 40 nodes: the controls alone give it 1.9 times, without any archival. Through a separate gateway the job costs 6 to 13 ms at p99, and the controls 5 to 8 ms.
The idle p99 varies by as much from one period to the next, so these machines cannot resolve 1.2 from 1.3. Three quarters of a read are its lookup, which needs two or three round trips of 2 ms or more.

| Where the time went | |
|---|---|
| Time / uplink bound; rate from 10% to 90% / the bound's | 42.2 s / 29.8 s = 1.41; 0.83 |
| Crossings per stripe; aborted attempts; violations | 2.08; 0; none |
| Racks, 50% / 90% / last: first bytes; 99% of the bytes; last delete, s | 2.2 / 2.3 / 2.4; 39.5 / 39.8 / 41.0; 42.0 / 42.0 / 42.2 |
| Up to the 90%, fast racks: computing / stolen / on disk / idle | 30% / 15% / 0% / 54% |
| Above the bound, by `archive report` | Headers 3.0 s, crossings and uneven load 2.8 s, no link at its cap 2.6 s, planning 1.5 s, the network 1.4 s |
| Last racks | Five slower machines, and one with more work |

## With slow racks filled, and at the real link rates

15a59071 adds the fill of slow racks, hot replicas and the media features. Both jobs ran once, on one set of machines with eight separate gateways.

| | `machines-full-size` | `machines-full-rate` |
|---|---|---|
| Time / limit | 40.9 s / 29.8 s = **1.37** | 15.8 s; the uplinks allow 4.4 s |
| Rate from 10% to 90% of the bytes | 0.85 of the bound's | **39.6 GB/s**; the window needs 55.6 |
| Crossings per stripe; aborted attempts | 2.11; 0 | 2.89, of which 2.58 committed; 0, but **301 wasted attempts** |
| Racks, 50% / 90% / last: first bytes moved, s | 2.7 / 2.8 / 3.2 | 2.4 / 2.7 / 2.8 |
| 99% of their bytes moved | 39.7 / 39.8 / 40.1 | 13.9 / 14.4 / 14.8 |
| Last spare replica deleted | 40.8 / 40.8 / 40.9 | 15.6 / 15.7 / 15.8 |
| Up to the 90%, fast racks: computing / stolen / on disk / idle | 27% / 13% / 0% / 60% | 54% / 12% / 0% / 34% |
| Their uplinks' use of the cap, median | 80% | 46% |
| Last racks | Three slower machines, three with more work | Mostly waiting for others |
| Read p99 before / during, ms: all gateways | 57 / 92 | 56 / 269 |
| Separate gateways | 75 / **57** | 74 / **72** |
| Largest use of a cap in 1 s; failed requests | 0.97; none | 0.93; none |

The separate gateways' p99 did not rise, but their reference was high: after the jobs it was 71 and 40 ms, and against the latter the second job has 1.8.

The checker reported one orphan after the first job: two whole copies of one block, written seconds after the job had ended. They look like hot replicas, of which the checker knows nothing; the archiver's log was not kept. The lab now turns those off.

At the real rates, no change aimed at the gain over 32.1 GB/s; these machines had less time stolen. The largest item that the product controls is the crossings. Attempts that lost to their hedge or its original wasted up to 14.3 GiB beside 96.9 GiB committed, and a batch of 24,000 blocks is
too sparse for two crossings. At 2.1 crossings, the same bytes between racks would give 54 GB/s (computed).

A rack lost after the first job, 9.5 GB, took 13.0 s or 1.51 times its bound, with no change of p99. The same scenario took [5.1 times](urgent-repair.md#the-rebuild-at-the-default-share) at af7c7f7b, on other machines.
