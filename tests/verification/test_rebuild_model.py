"""Runs the Spin model of a rebuilt host under two leaders, complete and with each rule removed."""

import pytest

from verification.spin import check_model


@pytest.mark.parametrize("macros", ["MAX_RESTARTS=1", "MAX_RESTARTS=0 COPY"])
def test_every_reachable_state_is_safe(macros):
    result = check_model("rebuild.pml", f"MAX_BALLOT=2 {macros}")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("macros", [
    "MAX_BALLOT=2 MAX_RESTARTS=1 NO_DIRECTORY_GENERATIONS",
    "MAX_BALLOT=2 NO_STORED_GENERATIONS",
    "MAX_BALLOT=2 MAX_RESTARTS=1 LOST_PROMISE",
    "MAX_BALLOT=2 MAX_RESTARTS=1 NO_JOIN",
    "MAX_BALLOT=2 MAX_RESTARTS=0 UNSEEN_COPY",
])
def test_removed_rule_violates_an_assertion(macros):
    result = check_model("rebuild.pml", macros)
    assert result.returncode == 1, result.stdout + result.stderr
