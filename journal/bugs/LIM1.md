# LIM1: `bench` reported a timeout as a wrong answer

Found by an independent model-run test of the limits. With the node paused across the end of the load, `bench fs`
printed "not verified: failed_check_count=3" and no cause.

## Cause

Every failed client process counted as a wrong answer. All messages shared one limit of 10, which the timeouts had used
up.

## Fix

A client that ends for lack of an answer counts as lost, and the command fails with a message that says so. Failed
operations, wrong answers and failed clients each have their own message limit.

## Cost

None.

## Test

`tests/integration/test_bench_timeouts.py`.
