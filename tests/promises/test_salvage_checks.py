"""The salvage check accepts what a report explains, and rejects each planted violation."""

import pytest

from promises import layout
from promises.checks.salvage import check_lossy_salvage
from promises.history import Item
from promises.model import Model

NODES = [{"node_id": 0, "is_complete": True}, {"node_id": 1, "is_complete": False}]
RANGE = {"node_id": 1, "offset": layout.get_slot_offset(0), "length": 1}
ATTEMPT = {"kind": "undecided", "missing_node_ids": [], "ranges": [RANGE]}
OTHER_NODE_ATTEMPT = ATTEMPT | {"ranges": [RANGE | {"node_id": 2}]}


@pytest.mark.parametrize("status, applied_nodes, attempts, is_before_copy, expected_checks", [
    ("committed", [0], [], False, []),
    ("committed", [0], [ATTEMPT], True, ["salvage_durable"]),
    ("committed", [0], [ATTEMPT | {"missing_node_ids": [0]}], True, []),
    ("committed", [], [ATTEMPT | {"missing_node_ids": [0]}], True, ["salvage_durable"]),
    ("committed", [0], [ATTEMPT | {"missing_node_ids": [1]}], True, ["salvage_durable"]),
    ("committed", [1], [ATTEMPT | {"missing_node_ids": [1]}], True, ["salvage_durable"]),
    ("committed", [1], [ATTEMPT | {"missing_node_ids": [2]}], False, ["salvage_unlisted"]),
    ("committed", [1], [OTHER_NODE_ATTEMPT], False, ["salvage_unlisted"]),
    ("committed", [1], [], False, ["salvage_unlisted"]),
    ("committed", [1], [ATTEMPT], False, []),
    ("aborted", [0, 1], [], False, ["salvage_unlisted"]),
    ("aborted", [0, 1], [ATTEMPT], False, []),
])
def test_report_must_explain_the_state(
    status, applied_nodes, attempts, is_before_copy, expected_checks
):
    model = Model()
    items = [Item("write", node_id, 1) for node_id in range(2)]
    model.execute_items(0, *items, applied_nodes=applied_nodes, status=status)
    copy_time = model.time + 1 if is_before_copy else 0.0
    report = {"nodes": NODES, "attempts": attempts}
    violations = check_lossy_salvage(model.get_history(), report, copy_time)
    assert [violation.check for violation in violations] == expected_checks


@pytest.mark.parametrize("status, applied_nodes, expected_check", [
    ("committed", [0], "salvage_durable"), ("aborted", [0, 1], "salvage_unlisted"),
])
@pytest.mark.parametrize("attempt_count", [1, 2, 3])
def test_attempt_explains_one_operation_of_a_marker_byte(
    status, applied_nodes, expected_check, attempt_count
):
    model = Model()
    items = [Item("write", node_id, 1) for node_id in range(2)]
    for _ in range(3):
        model.execute_items(0, *items, applied_nodes=applied_nodes, status=status)
    report = {"nodes": NODES, "attempts": [ATTEMPT | {"missing_node_ids": [0]}] * attempt_count}
    violations = check_lossy_salvage(model.get_history(), report, model.time + 1)
    assert [violation.check for violation in violations] == [expected_check] * (3 - attempt_count)
