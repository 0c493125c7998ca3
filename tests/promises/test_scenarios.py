"""The scenarios with membership changes, `resume` and persistent faults."""

import pytest

from promises import scenarios
from promises.campaign import RunOptions, execute_run


@pytest.mark.parametrize("name, replica_count, expected_fault_count", [
    ("replace_replicas", 3, 6),
    ("replace_replicas", 1, 3),
    ("grow_cluster", 3, 4),
    ("exclude_replicas", 3, 2),
    ("resume_nodes", 3, 3),
    ("resume_nodes", 1, 3),
    ("inject_persistent_faults", 3, 5),
])
def test_promises_hold_in_scenario(tmp_path, name, replica_count, expected_fault_count):
    scenario = scenarios.SCENARIOS[name]
    options = RunOptions(
        tmp_path / "cluster", replica_count, fault_count=0, seed=0,
        has_one_manager=scenario is scenarios.grow_cluster,
    )
    report = execute_run(options, scenario)
    assert not report.violations, "\n".join(map(str, report.violations))
    assert report.totals["committed"] > 0
    if report.skipped_faults:
        pytest.skip(f"the other faults passed; no privileges for {report.skipped_faults}")
    assert report.fault_counts.total() == expected_fault_count
