"""Runs the small Spin models of docs/testing.md, complete and with each rule removed."""

import pytest

from verification.spin import check_model


@pytest.mark.parametrize("model_name, macros", [
    ("succession.pml", ""),
    ("succession.pml", "UNMOVED"),
    ("former_directory.pml", ""),
    ("submission.pml", ""),
    ("client_poll.pml", ""),
])
def test_every_reachable_state_is_safe(model_name, macros):
    result = check_model(model_name, macros)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.parametrize("model_name, macros", [
    ("succession.pml", "NO_ABSENT_REPLICAS"),
    ("succession.pml", "NO_EVERY_NODE"),
    ("succession.pml", "NO_FORMER_ADDRESSES"),
    ("succession.pml", "NO_REMEMBERED_HOSTS"),
    ("succession.pml", "NO_REVERTED_HOSTS"),
    ("succession.pml", "NO_SESSION_BOUND_MARKS"),
    ("succession.pml", "NO_STORED_HOSTS"),
    ("succession.pml", "UNMOVED NO_TRUSTED_VOTERS"),
    ("former_directory.pml", "NO_QUORUM_FOR_CONFIRMATION"),
    ("former_directory.pml", "NO_SERVED_GENERATION"),
    ("former_directory.pml", "NO_SERVING_NODE"),
    ("former_directory.pml", "NO_SYNCED_GENERATION"),
    ("former_directory.pml", "NO_VOTE_BEFORE_SUPERSESSION"),
    ("submission.pml", "NO_AGED_POINTS"),
    ("submission.pml", "NO_FOLLOWER_SUBMISSION"),
    ("submission.pml", "NO_INHERITED_AGE"),
    ("submission.pml", "NO_RESOLVER_EXCEPTION"),
    ("submission.pml", "NO_STARTED_SYNC"),
    ("submission.pml", "NO_SUBMISSION"),
    ("client_poll.pml", "NO_FURTHER_ATTEMPT"),
    ("client_poll.pml", "NO_LOST_SUBSCRIPTION"),
    ("client_poll.pml", "NO_RECONNECTION_DELAY"),
    ("client_poll.pml", "NO_SECOND_POLL"),
    ("client_poll.pml", "NO_UNNOTICED_RESET"),
])
def test_removed_rule_violates_an_assertion(model_name, macros):
    result = check_model(model_name, macros)
    assert result.returncode == 1, result.stdout + result.stderr
