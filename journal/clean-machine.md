# A machine with nothing installed, and one with two cores

`make demo` and `make test` had only run on a 32-core machine that already had every package.

The check used a Debian 12 root from `debootstrap --variant=minbase --include=make` and a fresh clone. It was entered
with `pivot_root` in a private mount namespace, since the kernel refuses user namespaces, which the lab needs, to a
process under `chroot`.

| Command | Result |
|---|---|
| `make demo`, 16 cores | Passed in 6 minutes, package installation included; 28 CPU-minutes |
| `taskset -c 14,15 make test` | Passed in 40 minutes, with other work on both cores. The code was compiled beforehand on more cores, with a shared compiler cache. |
| At 0f76882, in a new root with an empty compiler cache: `make demo`, 32 cores | Passed in 2.2 minutes |
| Then `make test`, 32 cores | Passed in 11.5 minutes, with the test packages and the sanitizer build |
| Then `make test` on two cores | Passed in 30 minutes |

No package was missing from the lists, and no test failed in any run.

The compiler is the cost that remains. The sanitizer build takes 60 CPU-minutes, so a first `make test` on two cores should
take well over an hour. In three sampled files outside `src/cli`, parsing headers was 53% to 71% of the compile time.
Precompiled headers are the next step; they were not tried.
