"""The backup check accepts a correct backup and rejects an injected example of each violation."""

import copy

import pytest

from promises.checks.backup import check_backup
from promises.history import Item
from promises.model import Model

WRITE_X, WRITE_Y = Item("write", 0, 1), Item("write", 1, 1)
READ_X = Item("read", 0, 1)


def get_failed_checks(model, backup_model, start_time):
    nodes = [node.get_state() for node in backup_model.nodes]
    return {violation.check for violation in check_backup(model.get_history(), nodes, start_time)}


@pytest.fixture
def model():
    model = Model()
    model.execute_items(0, WRITE_X, WRITE_Y)
    return model


def test_backup_may_omit_the_updates_after_its_start(model):
    backup_model, start_time = copy.deepcopy(model), model.time
    model.execute_items(0, READ_X, WRITE_X)
    model.execute_items(1, READ_X)
    assert get_failed_checks(model, backup_model, start_time) == set()


def test_aborted_update_is_rejected(model):
    backup_model = copy.deepcopy(model)
    backup_model.execute_items(0, WRITE_X, WRITE_Y)
    model.execute_items(0, WRITE_X, WRITE_Y, applied_nodes=[], status="aborted")
    assert get_failed_checks(model, backup_model, 0.0) == {"backup_uncommitted"}


def test_missing_durable_update_is_rejected(model):
    backup_model = copy.deepcopy(model)
    model.execute_items(0, WRITE_X)
    assert get_failed_checks(model, backup_model, model.time + 1) == {"backup_durable"}


def test_partial_update_is_rejected(model):
    backup_model = copy.deepcopy(model)
    backup_model.execute_items(0, WRITE_X, WRITE_Y, applied_nodes=[0])
    model.execute_items(0, WRITE_X, WRITE_Y)
    assert "backup_atomicity" in get_failed_checks(model, backup_model, 0.0)


@pytest.mark.parametrize(
    "session_id, expected_check", [(0, "backup_dependency"), (1, "backup_dirty_read")]
)
def test_update_without_its_dependency_is_rejected(model, session_id, expected_check):
    backup_model = copy.deepcopy(model)
    backup_model.execute_items(0, WRITE_X, applied_nodes=[])
    model.execute_items(0, WRITE_X)
    for each_model in (model, backup_model):
        each_model.execute_items(session_id, READ_X, WRITE_Y)
    assert expected_check in get_failed_checks(model, backup_model, 0.0)
