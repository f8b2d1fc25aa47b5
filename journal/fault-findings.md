# What fault runs in the lab found

Runs were on 8-core virtual machines unless stated. At full size those are CPU-bound, so the times show
what goes wrong, not how fast the product is.

| Runs | Violations | Wrong reads | Failed reads | Jobs unfinished at 400 s |
|---|---|---|---|---|
| `lab-faults`, seeds 1-10, full size | 0 | 0 | 0 | 0 (172-302 s) |
| `lab-faults` x 0.4 with a smaller batch, 4 placements x 3 stripe policies | 0 | 0 | 0 | 2, both `two-rack` |
| `lab-faults`, seeds 11-20, full size, after the fixes below | 0 | 0 | 0 | 0 (173-318 s) |
| The same 12 combinations after the fixes, two labs to a machine | 0 in the 11 that finished; 8 `orphan` findings in the other | 0 | 0 | 1, `two-rack` with `locality` |
| `stripeline-lab generate`, 51 seeds | 0 | 0 | 0 | 0 |

No run broke one of the five promises. The orphans were counted 120 s after that job was cancelled, with a
shortened `--settle-timeout`. Compaction was still retiring stripes, the count was falling (21, 15, 8), and the
files listed were pairs of new replicas or unfinished files, so they are probably its copies in flight. That was
not confirmed by waiting longer.

## Findings in the product

| Symptom | Cause, from the logs | Outcome |
|---|---|---|
| 260 of 646 aborted attempts failed on "No such file" | A block deleted after selection was noticed only when a node opened its file | In the next run 20 of 163 did; that run also had a third of the deletes, so the gain is not isolated |
| A 70 s tail, and 9-23 corrupt copies still in use at the end | A node with every piece corrupt was discovered one piece per failed attempt, about 10 s each on a slow uplink | One damaged copy now makes the node verify its next 512 at once. None was left in seeds 11-20. |
| Read p99 of 4.4-5.2 s in 5 of 10 seeds | In the two seeds examined, two restarted voters had not rejoined 4.5 s later, when the writer was killed; the next proposal then waited 5 s | A failed proposal is retried at once. One of seeds 11-20 still has a fault with a p99 of 5 s. Why the voters took 4.5 s is not explained. |
| Two `two-rack` jobs unfinished | Slow uplinks carried 19-54% customer load outward and bursts of writes inward; archival got 3-9% of the link. An attempt lasted 75-110 s, long enough for a delete to invalidate it | Open; see below |
| `three-rack`: fast uplinks idle for the last 55 of 144 s | A few stripes with 2 MiB blocks pulled through slow uplinks | 93 s in all after the scheduler's work on the tail |
| 1,000 nodes took 75 s to start, or never did | On shared cores their TLS handshakes with `meta` timed out and were all repeated | The lab starts 128 at a time: 21-27 s |

## Open: slow-only stripes under deletes

    stripeline-lab run scenarios/lab-faults.toml --seed 20 --scale 0.4 --set data.cold_size=4GiB --quick --report R

This reaches 91% in about 110 s and then crawls. Of three runs on successive commits, one finished in 233 s and
two were stopped, at 400 and 560 s. The last stripes exist only in slow racks whose uplinks customers keep busy.
Archival yields, an attempt takes 60-100 s, and a delete or overwrite of any of its ten blocks aborts it at the
commit. Two remedies, neither built: commit a stripe whose block was deleted meanwhile, keeping that block pinned
as if it had been deleted just afterwards; or run one attempt at a time on such a link.

## Wrong guesses

- **Kept replicas in slow racks starve the slow uplinks.** 11% of reads could be served only by slow racks,
  against 3% of blocks. But 8.7% already were before archival: that seed's most popular key lay in two slow
  racks. Archival added 1.1 points.
- **1,000 nodes collapse because too many stripes are admitted.** With at most 60, 150 and 520 attempts in
  flight, 8 cores archived 71%, 49% and 100% of 2 GiB in 150 s, with 1,300, 2,700 and 3,300 aborted attempts.
  A limit does not help. Leases expire in bursts, and the clients, alone on their core, stall for 100-300 ms
  too. The suspect is the machine's page migration (`kcompactd`), which must unmap a shared library's page
  from 1,000 processes; that is not confirmed.

## Findings in the lab itself

- `--scale` left `overwrites_per_s` unscaled, which saturated the slow downlinks and timed out PUTs.
- With an equal share of the cores, 1,000 nodes starved `meta` until its writer changed six times in 40 s.
  Above 256 hosts, nodes now run at a lower priority, since in a real cluster they do not share cores with
  it. Doing so at every size let other programs starve small labs: a 22 s test took 83 s on a busy machine.
- On machines joined by tun links, `stripeline-lab cap` looked for an Ethernet header, counted nothing and
  passed. It now parses from the IP header, and a run with no archival packet fails.

## 1,000 nodes on one machine

`lab-thousand-nodes` with its faults, on 14 cores: no violation, no failed read, cap 0.84, 2.36 crossings, 430
stripes in flight at the peak. It ran at 55-67 MiB/s and had archived 73% when it was stopped at 174 s; the
bound is 47 s. The cores were full and the profile is flat: kernel 47%, `stripeline` 15%, libc 13%, libcrypto
12%. In proportion, 1.4 x the bound needs about 45 such cores.
