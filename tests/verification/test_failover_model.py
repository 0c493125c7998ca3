"""Runs the Spin model of failover, complete and with each rule removed."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from verification.spin import check_model

MUTANTS = [
    "NO_BALLOT_START",
    "NO_BEST_LOG",
    "NO_CATCH_UP",
    "NO_CURRENT_BALLOT",
    "NO_READ_CONFIRMATION",
    "CLIENT_CHECK NO_BALLOT_COMPARISON",
    "CLIENT_CHECK NO_FRESH_REQUEST",
    "CLIENT_CHECK NO_TAG_BEFORE_PROMISE",
    "CLIENT_CHECK MULTI_NODE",
    "CLIENT_CHECK REPLACE MAX_RESTARTS=2 MAX_WRITES=0 NO_TAG_WITHDRAWAL",
    "CLIENT_CHECK REPLACE NO_PAIRING",
    "CLIENT_CHECK REPLACE NO_INCARNATION",
]


@pytest.mark.parametrize(
    "macros", ["", "CLIENT_CHECK REPLACE", "CLIENT_CHECK REPLACE MAX_RESTARTS=2 MAX_WRITES=0"]
)
def test_every_reachable_state_is_safe(macros):
    result = check_model("failover.pml", macros)
    assert result.returncode == 0, result.stdout + result.stderr


def test_each_removed_rule_violates_an_assertion():
    with ThreadPoolExecutor(max_workers=4) as pool:
        exit_codes = pool.map(lambda each: check_model("failover.pml", each).returncode, MUTANTS)
    assert dict(zip(MUTANTS, exit_codes)) == dict.fromkeys(MUTANTS, 1)
