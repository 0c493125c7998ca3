"""A short campaign over all faults, in both replica modes."""

import itertools

import pytest

from promises.campaign import RunOptions, execute_run
from promises.faults.catalog import FAULTS

GROUP_COUNT = 4


@pytest.mark.parametrize(
    "replica_count, group_index", list(itertools.product([3, 1], range(GROUP_COUNT)))
)
def test_promises_hold_under_faults(tmp_path, replica_count, group_index):
    names = tuple(fault.name for fault in FAULTS[group_index::GROUP_COUNT])
    # The last seed has one manager, so no other can elect a successor after this stop.
    if group_index == GROUP_COUNT - 1 and "restart_host_gracefully" not in names:
        names += ("restart_host_gracefully",)
    options = RunOptions(tmp_path / "cluster", replica_count, len(names), group_index, names)
    report = execute_run(options)
    assert not report.violations, "\n".join(map(str, report.violations))
    assert report.totals["committed"] > 0
    assert report.totals["restores"] == 1
    assert report.totals["proxied_client_episodes"] > 0
    if report.skipped_faults:
        pytest.skip(f"the other faults passed; no privileges for {report.skipped_faults}")
