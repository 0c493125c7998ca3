"""Runs the Spin model of failover, complete and with each rule removed."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CHECK_MODEL = Path(__file__).resolve().parents[2] / "verification" / "check_model"
MUTANTS = [
    "NO_BALLOT_START",
    "NO_BEST_LOG",
    "NO_CATCH_UP",
    "NO_CURRENT_BALLOT",
    "NO_LEASE_BEFORE_REJOIN",
    "NO_LEASE_EXPIRY",
    "NO_READ_LEASE",
]


def check_model(*options):
    return subprocess.run([CHECK_MODEL, *options], capture_output=True, text=True, check=False)


def test_every_reachable_state_is_safe():
    result = check_model()
    assert result.returncode == 0, result.stdout + result.stderr


def test_each_removed_rule_violates_an_assertion():
    with ThreadPoolExecutor(max_workers=4) as pool:
        exit_codes = pool.map(lambda mutant: check_model(f"-D{mutant}").returncode, MUTANTS)
    assert dict(zip(MUTANTS, exit_codes)) == dict.fromkeys(MUTANTS, 1)
