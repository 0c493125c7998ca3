"""Runs the Spin model of a rebuilt host under two leaders, complete and with each rule removed."""

import pytest

from verification.spin import check_model


def test_every_reachable_state_is_safe():
    result = check_model("rebuild.pml", "MAX_BALLOT=2 MAX_RESTARTS=1")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("macros", [
    "MAX_BALLOT=2 MAX_RESTARTS=1 NO_DIRECTORY_GENERATIONS",
    "MAX_BALLOT=2 NO_STORED_GENERATIONS",
    "MAX_BALLOT=2 MAX_RESTARTS=1 LOST_PROMISE",
])
def test_removed_rule_violates_an_assertion(macros):
    result = check_model("rebuild.pml", macros)
    assert result.returncode == 1, result.stdout + result.stderr
