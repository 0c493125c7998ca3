"""Runs the Spin model of replacements and moves, complete and with each rule removed."""

import pytest

from verification.spin import check_model


@pytest.mark.parametrize("macros", [
    "MOVE",
    "MOVE EXCLUSION MAX_RESTARTS=1",
    "MOVE REPLACEMENT MAX_RESTARTS=1",
    "MOVE REBUILD MAX_REVERTS=0",
    "MOVE REPLACEMENT MANAGER_RESTART MAX_RESTARTS=0",
    "REPLACEMENT MANAGER_RESTART MAX_RESTARTS=1",
])
def test_every_reachable_state_is_safe(macros):
    result = check_model("membership.pml", macros)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("macros", [
    "MOVE MAX_LOSSES=0 NO_FRESH_EVIDENCE",
    "EXCLUSION MAX_RESTARTS=1 NO_EXCLUSION_IN_MEMORY",
    "MOVE EXCLUSION MAX_RESTARTS=1 MAX_LOSSES=0 NO_APPROVAL_WITHOUT_EXCLUDED",
    "MOVE EXCLUSION MAX_RESTARTS=1 MAX_LOSSES=0 NO_KNOWN_EXCLUSION",
    "MOVE REPLACEMENT MAX_RESTARTS=0 NO_SYNCED_REPLACEMENT",
    "REPLACEMENT MAX_RESTARTS=0 NO_PROOF_FOR_DROP",
    "REPLACEMENT MAX_RESTARTS=0 NO_UNDECIDED_WITHDRAWAL",
    "MOVE REPLACEMENT MANAGER_RESTART MAX_RESTARTS=0 NO_FORMER_LIST_FOR_DROP",
    "REBUILD MAX_RESTARTS=0 MAX_LOSSES=0 NO_GENERATIONS",
    "MOVE REBUILD MAX_RESTARTS=0 NO_SYNCED_REPLACEMENT",
])
def test_removed_rule_violates_an_assertion(macros):
    result = check_model("membership.pml", macros)
    assert result.returncode == 1, result.stdout + result.stderr
