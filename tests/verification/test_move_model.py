"""Runs the Spin model of a move, complete and without each rule that two ballots need."""

import pytest

from verification.spin import check_model


@pytest.mark.parametrize("macros", ["MANAGER_LOSS", "EMPTY_DISK"])
def test_every_reachable_state_is_safe(macros):
    result = check_model("move.pml", f"MAX_BALLOT=2 {macros}")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("macros", [
    "NO_PAIRING",
    "NO_PAIRED_QUORUM",
    "NO_RUNNING_SOURCE",
    "NO_BALLOT_BEFORE_END",
    "MANAGER_LOSS NO_PAIRING_AFTER_SWAP",
    "MANAGER_LOSS NO_SYNC_BEFORE_END",
])
def test_removed_rule_violates_an_assertion(macros):
    result = check_model("move.pml", f"MAX_BALLOT=2 {macros}")
    assert result.returncode == 1, result.stdout + result.stderr
