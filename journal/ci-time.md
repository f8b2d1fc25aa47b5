# The time of CI

**Problem:** `.ci/run` took 32 minutes, against a goal of 25.

| Change | Result |
|---|---|
| Twelve test workers on 32 cores instead of eight, with the longest files first | The Python suite took 16.5 minutes in two runs, beside other work. Kept. |
| The linters and the sanitizer build at idle priority beside the tests | They finished within the tests' time. Removed again. |

Each of three runs with that overlap had a test fail by chance ([three](bugs/three-tests-raced-in-setup.md) are explained). Other work shared the machine,
so the overlap's part is unknown. One failure is not explained: at a load of 146, `test_recombined_parities_decode_the_blocks_of_a_lost_rack` had no recombined stripe
among its 40. Twelve further runs at a load of 90 had five to seven, and 150 seeds of the model at least two. The suspects are disks that were measured as slow, and
hedges that replaced those stripes. Neither reproduced it: twelve runs with paused nodes or declared disk speeds had two to seven, the fewest with slow disks. Until that is known, the steps run one after another, and the goal is missed.
