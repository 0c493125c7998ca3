"""Runs the Spin model of restarts, complete and with each rule removed."""

import pytest

from verification.spin import check_model


@pytest.mark.parametrize("macros", [
    "MANAGER_LOSS MAX_REVERTS=1",
    "MAX_BALLOT=1",
    "FALSE_STATEMENT MAX_REVERTS=0",
    "REPLICA_COUNT=2",
    "MOVE MAX_REVERTS=1",
    "EXCLUSION MAX_REVERTS=1 MANAGER_LOSS MAX_BALLOT=1",
    "EXCLUSION MAX_REVERTS=1 MANAGER_LOSS MAX_BALLOT=1 SHARED_DISK",
    "EXCLUSION MAX_REVERTS=1 MANAGER_LOSS ONE_UPDATE",
    "REPLICA_COUNT=4 MAX_BALLOT=1",
    "REPLICA_COUNT=5 MAX_BALLOT=1 ONE_UPDATE",
])
def test_every_reachable_state_is_safe(macros):
    result = check_model("restart.pml", macros)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("macros", [
    "FALSE_STATEMENT",
    "NO_FINAL_REPORT_RESET",
    "NO_HALF_OF_COPIES",
    "NO_SECOND_SHARED_DISK",
    "NO_SURVIVOR_IS_PRIMARY",
    "NO_SURVIVOR_IS_VOTER",
    "NO_WATERMARKS",
    "NO_WITNESS",
    "MOVE MAX_REVERTS=1 NO_PASSING_COPIES_IN_PROOF",
    "MOVE MAX_REVERTS=1 NO_UNMOVED_MANAGERS",
    "EXCLUSION NO_INHERITED_EXCLUSION",
    "EXCLUSION MAX_REVERTS=1 NO_STORED_INCLUSION",
    "EXCLUSION MAX_REVERTS=1 NO_SYNC_BEFORE_EXCLUSION",
    "EXCLUSION MAX_REVERTS=1 MANAGER_LOSS MAX_BALLOT=1 SHARED_DISK NO_INDEPENDENT_MANAGERS",
    "MANAGER_LOSS NO_MANAGER_MAJORITY",
    "MANAGER_LOSS NO_OWN_BALLOTS",
    "MANAGER_LOSS NO_OWN_HISTORY_FOR_OLD_COPIES",
    "REPLICA_COUNT=4 MAX_BALLOT=1 NO_COPIES_IN_PARTIAL_QUORUM",
    "REPLICA_COUNT=4 MAX_BALLOT=1 NO_PARTIAL_QUORUM",
    "REPLICA_COUNT=5 MAX_BALLOT=1 ONE_UPDATE NO_COPIES_IN_PARTIAL_QUORUM",
    "REPLICA_COUNT=5 MAX_BALLOT=1 ONE_UPDATE NO_SECOND_SHARED_DISK",
])
def test_removed_rule_violates_an_assertion(macros):
    result = check_model("restart.pml", macros)
    assert result.returncode == 1, result.stdout + result.stderr
