# KB16: `bench` overwrites foreign data that looks like its own

Found by a model-run review of the known issues of release 0.3.0. `bench kv` replaces zeros that an application wrote,
without `--overwrite`. The half of this bug that concerned `load` is CL2.

## Cause

`bench` recognizes unused memory and its own data by their contents.

## Fix

`bench kv` and `bench hot` now require `--overwrite` for every run, and the check of contents is deleted. They refuse a file
system's space even with that option, which would otherwise have lost its only protection.

No check of contents can work. A fresh node and a node on which an application has written zeros have the same bytes, and the
first must be accepted. Likewise, an application that moves one bit of the benchmark's bitmap leaves the same bytes as
an allocation and a free by a killed benchmark.

No record of writes can decide it either. Memory starts as zeros, so an application can own zeros that it never wrote,
such as the empty slots of a table. Take two clusters in which an application has written the same 8 bytes just outside
the benchmark's ranges. In the first it owns only those, and the run must succeed
(`test_benchmarks_overwrite_each_other_and_leave_adjacent_data`). In the second they end a table that covers the ranges,
and the run must be refused. Every request and every stored byte is the same.

The data map would not even find the zeros that were written: its unit is 2 MiB, and an earlier benchmark's own zeros
set its bits too. A fix needs applications to declare their ranges, or `--overwrite` for every run.

## Cost

Scripts that run those benchmarks need the option.

## Test

`test_benchmark_keeps_zeros_that_an_application_wrote` in `tests/integration/test_overwrite_protection.py`.
