# The published read p99 of lab-cpu-bound was from an older version

**Found by:** the developers (models), from [leases.md](../leases.md).

**How it showed:** docs/performance.md gave 69 ms on four cores. The only run with the present admission rule had 910 ms.

**Cause:** The 69 ms came from one run on an idle machine, before that rule changed. The later run shared its cores with other work, at a
load average of 60 to 180. Nobody had repeated it on idle cores.

**Fix:** It was measured again, and the page now gives 68 to 90 ms with its version and conditions. The product is unchanged.

The machine, the builds and the alternation are those of [cost-of-fixes.md](../cost-of-fixes.md). The clients have one of the four cores. With `SEED` from 1 to 3:

```sh
taskset -c 0-3 build/bin/stripeline-lab run scenarios/lab-cpu-bound.toml --seed $SEED --report /tmp/cpu-$SEED.json
```

| Commit | Time, s | Read p99 before, ms | During | Slowest read during, ms | Cap peak | Node CPU s per GB |
|---|---|---|---|---|---|---|
| 8fa0922 (0.2.0) | 27.9, 20.8, 19.1 | 6.0, 4.3, 5.0 | 92, 70, 64 | 200, 115, 121 | 0.75, 0.61, 0.66 | 61, 48, 45 |
| b4e7c6e | 18.6, 19.7, 24.7 | 5.1, 5.0, 5.0 | 70, 68, 90 | 119, 116, 142 | 0.53, 0.58, 0.50 | 44, 47, 55 |

No run had an aborted attempt, a violation or a failed request, and none waited over 0.3 CPU seconds for the host. Both commits meet the
goal of 200 ms, with a median of 70 ms. Archival still raises read p99 about 13 to 18 times when it fills the cores.

**Not explained:** The 910 ms did not recur. Shared cores were not measured again, so that figure stands for them.

**Test:** None, since tests assert no speeds.
