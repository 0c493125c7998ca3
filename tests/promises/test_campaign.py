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


def test_promises_hold_with_shared_host_journals(tmp_path):
    """The counts show that the run has used the journals and the proxies' confirmations."""
    names = ("restart_from_journals", "fail_over_from_journals", "depose_primary_beside_reader")
    options = RunOptions(
        tmp_path / "cluster", 3, len(names), 0, names, max_overlap=1, share_host_disks=True
    )
    report = execute_run(options)
    assert not report.violations, "\n".join(map(str, report.violations))
    if set(names) & set(report.skipped_faults):
        pytest.skip(f"no privileges for {report.skipped_faults}")
    for name in ("shared_journal_episodes", "proxy_confirmed_reads"):
        assert report.totals[name] > 0, f"name={name} totals={report.totals}"
    # Both faults of the journals have found them.
    assert report.totals["faults_with_journals"] == 2
