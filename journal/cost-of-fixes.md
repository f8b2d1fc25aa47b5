# What the fixes since 0.2.0 cost

In lab-real-night the median time is unchanged: 114.3 s for 0.2.0 (8fa0922) and 113.5 s for c8b6090. Later commits, two of them on the
gateway's read path, were not measured. In an earlier comparison, one run of b4e7c6e **missed the 120 s window** and another had **one failed GET**.

## Method

The two commits ran alternately, 8fa0922 first, without a warm-up, one run at a time on an otherwise idle AMD EPYC virtual machine
with 32 cores and 128 GiB. Each used its own lab, on tmpfs. In a checkout of each, with `SEED` from 9201 to 9203:

```sh
make test-packages && cmake --preset release && cmake --build build --target stripeline stripeline-lab-disk
build/bin/stripeline-lab run scenarios/lab-real-night.toml --seed $SEED --report /tmp/night-$SEED.json
```

## Results for c8b6090

No run had a violation, a wrong read or a failed request. CPU seconds per archived GB are those of nodes, metas, gateways and archivers.

| Seed | Commit | Time, s | Read p99 before / during, ms | PUT p99, s | Cap peak | CPU s per GB | Host wait, CPU s |
|---|---|---|---|---|---|---|---|
| 9201 | 8fa0922 | 114.3 | 25.8 / 32.2 | 1.64 | 0.972 | 42.9, 12.5, 7.1, 1.4 | 519 |
| | c8b6090 | 115.2 | 25.2 / 30.6 | 1.67 | 0.969 | 40.7, 12.8, 7.2, 1.4 | 290 |
| 9202 | 8fa0922 | 116.9 | 25.1 / 28.1 | 1.36 | 0.971 | 41.5, 12.9, 7.2, 1.5 | 115 |
| | c8b6090 | 113.4 | 25.6 / 27.7 | 1.27 | 0.972 | 42.5, 13.0, 7.5, 1.5 | 42 |
| 9203 | 8fa0922 | 112.2 | 26.2 / 29.9 | 1.29 | 0.968 | 41.7, 12.5, 7.2, 1.4 | 77 |
| | c8b6090 | 113.5 | 26.1 / 30.7 | 1.50 | 0.970 | 44.9, 13.6, 7.7, 1.6 | 112 |

Metas and gateways used 1% to 8% more CPU in every pair. Three pairs cannot tell a cost of a few percent from noise.

## Results for b4e7c6e

The bound is 81.8 to 81.9 s. No run had a violation or a wrong read. "Host wait" is the time that the virtual CPUs waited for the host's during the whole run.

| Seed | Commit | Time, s | / bound | Read p99 before / during, ms | PUT p99, s | Cap peak | Failed requests | Host wait, CPU s |
|---|---|---|---|---|---|---|---|---|
| 9201 | 8fa0922 | 116.1 | 1.42 | 24.3 / 31.6 | 1.62 | 0.965 | 0 | 929 |
| | b4e7c6e | 115.4 | 1.41 | 27.9 / 60.6 | 1.82 | 0.974 | 1 | 1,826 |
| 9202 | 8fa0922 | 112.8 | 1.38 | 26.7 / 28.8 | 1.22 | 0.966 | 0 | 481 |
| | b4e7c6e | 114.8 | 1.40 | 27.7 / 31.7 | 1.43 | 0.966 | 0 | 342 |
| 9203 | 8fa0922 | 115.7 | 1.41 | 27.3 / 29.9 | 1.58 | 0.972 | 0 | 167 |
| | b4e7c6e | 121.4 | 1.48 | 25.4 / 29.3 | 1.62 | 0.971 | 0 | 4 |

CPU seconds per archived GB during the job, by seed:

| Commit | Nodes | Metas | Gateways | Archivers |
|---|---|---|---|---|
| 8fa0922 | 38.9, 51.2, 40.4 | 11.4, 15.2, 11.9 | 6.3, 8.7, 6.8 | 1.3, 1.7, 1.3 |
| b4e7c6e | 65.4, 56.2, 43.2 | 18.0, 17.0, 14.1 | 11.4, 10.1, 7.8 | 2.3, 2.0, 1.6 |

- **Time** changed by -0.6%, +1.7% and +4.9%. The slowest run hardly waited for the host, and its cause is not known. Three pairs
  cannot tell a cost of a few percent from noise.
- **Read p99** of 60.6 ms is from the run that waited longest for the host. Its disk emulator's lag had a p99 of 3.4 ms and its clients'
  7.4 ms, against at most 1.1 and 2.0 ms in the others, so the machine may explain it.
- **PUT p99** rose by 12%, 18% and 3%. The ranges overlap.
- **CPU time** of all roles rose by 67% in the pair with that run, and by 11% in both others. The ranges overlap, and
  [lab-cpu-bound](bugs/k14-cpu-bound-figure.md), which has no uploads or faults, shows no rise.
- **The failed GET** was one of 48,575 during the job. Its probable cause is the lab's client, which
  [reused a connection at the gateway's idle timeout](bugs/lab-reuses-idle-connection.md). The runs of c8b6090 have the corrected client.
