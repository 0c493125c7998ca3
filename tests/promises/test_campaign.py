"""A short campaign over all faults, in both replica modes."""

import concurrent.futures
import itertools
import os

import pytest

from promises.campaign import RunOptions, execute_run
from promises.faults import FAULTS

GROUP_COUNT = 4
CORES_PER_RUN = 4
RUN_KEYS = list(itertools.product([3, 1], range(GROUP_COUNT)))


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    """Futures of the reports, by (replica_count, group_index)."""
    job_count = max(len(os.sched_getaffinity(0)) // CORES_PER_RUN, 1)
    with concurrent.futures.ProcessPoolExecutor(job_count) as executor:
        futures = {}
        for replica_count, group_index in RUN_KEYS:
            names = tuple(fault.name for fault in FAULTS[group_index::GROUP_COUNT])
            directory = tmp_path_factory.mktemp("run") / "cluster"
            options = RunOptions(directory, replica_count, len(names), group_index, names)
            futures[replica_count, group_index] = executor.submit(execute_run, options)
        yield futures


@pytest.mark.parametrize("replica_count, group_index", RUN_KEYS)
def test_promises_hold_under_faults(runs, replica_count, group_index):
    report = runs[replica_count, group_index].result()
    assert not report.violations, "\n".join(map(str, report.violations))
    assert report.totals["committed"] > 0
    assert report.totals["proxied_client_episodes"] > 0
    if report.skipped_faults:
        pytest.skip(f"the other faults passed; no privileges for {report.skipped_faults}")
