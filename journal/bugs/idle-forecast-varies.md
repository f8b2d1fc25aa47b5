# `archive plan` varied on an idle cluster

**Found by:** a test that failed now and then.

**How it showed:** Forecasts of 40 blocks differed by up to 18%, and the test was moved to `chain-naive`.

**Cause:** Each node's free space enters the planner's costs to the byte, so any drift decided ties and gave other
plans. Test clusters share a file system with other programs. Ignoring small customer loads, the first guess, changed
nothing: they were exactly zero.

**Fix:** Costs use whole percents of a disk. `test_forecast_load.py` uses the default strategy again, on nodes with a
fixed capacity. A job has its own seed, so its duration can still differ from the forecast by as much.

**Cost:** Nodes within a percent of each other count as equally full. The effect on speed is not measured.

**Tests:** `ForecastTest.DoesNotDependOnSmallChangesOfFreeSpace`. An integration test with fixed capacities passed
without the fix, and was dropped.
