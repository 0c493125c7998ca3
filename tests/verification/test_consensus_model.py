"""Runs the Spin model of the managers' consensus, complete and with each rule removed."""

import pytest

from verification.spin import check_model


@pytest.mark.parametrize("macros", [
    "",
    "LOST_DISK",
    "MOVE MAX_TERM=2",
    "REBUILD MAX_TERM=2 MAX_RESTARTS=0",
])
def test_every_reachable_state_is_safe(macros):
    result = check_model("consensus.pml", macros)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("macros", [
    "NO_STORED_VOTE",
    "NO_LATEST_STATE",
    "LOST_DISK ANY_MAJORITY",
    "LOST_DISK NO_ADMISSION",
    "LOST_DISK NO_FRESH_VOTES",
    "MOVE MAX_RESTARTS=0 NO_EXCLUSION",
    "MOVE MAX_RESTARTS=0 NO_LIST_COMMIT",
    "REBUILD MAX_TERM=2 MAX_RESTARTS=0 NO_MANAGER_GENERATIONS",
    "REBUILD MAX_TERM=2 MAX_RESTARTS=0 NO_STORED_GENERATION",
])
def test_removed_rule_violates_an_assertion(macros):
    result = check_model("consensus.pml", macros)
    assert result.returncode == 1, result.stdout + result.stderr
